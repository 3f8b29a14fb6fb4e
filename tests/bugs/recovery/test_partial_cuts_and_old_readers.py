"""A leader that reaches only the voters, and a reader that outlives a reboot."""

from lab import Lab, declaration, expect, filled


def test_release_after_salvage_ignored(lab: Lab) -> None:
    """After a reboot that cost its stream nothing, a reader can still skip a step."""
    cluster = lab.up()
    client = cluster.connect()
    reader = client.reader("s", "g")
    with client.writer("s") as model:
        model.put(0, filled(8), declaration(8))
    reader.next().release()
    client.rewind("other", 0)  # It returns once the ledger is on disk.
    cluster.reboot()
    with client.writer("s") as model:
        model.put(1, filled(8), declaration(8))

    reader.release(1)
    expect(cluster.steps() == [], "the release succeeded, and freed nothing")
