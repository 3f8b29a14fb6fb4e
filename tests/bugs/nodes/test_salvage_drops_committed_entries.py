"""With most voters gone, restarted survivors keep all that their logs show to be committed."""

from lab import Lab, declaration, expect, filled

SIZE = 2_000


def test_salvage_drops_committed_entries(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()
    client = cluster.connect()
    writer = client.writer("s")
    writer.put(0, filled(SIZE), declaration(SIZE))
    cluster.sluice("subscribe", "other", "g").must()  # The next copy on disk is a second away.
    for step in range(1, 40):
        writer.put(step, filled(SIZE, step), declaration(SIZE))
    # A later entry tells each voter that those before it are committed.
    for step in range(40, 44):
        writer.put(step, filled(SIZE, step), declaration(SIZE))
    assert cluster.steps() == list(range(44))

    cluster.pause(*range(5))
    cluster.wipe(0, 1, 2)
    if trigger:
        cluster.kill(3, 4)
        cluster.start(3)
        cluster.start(4)
    else:
        cluster.resume(3, 4)
    cluster.await_status(lambda now: sum(node["up"] for node in now["nodes"]) == 2)
    cluster.sluice("recover", "--accept-loss", "--gone", "0,1,2").must()
    unknown = set(range(40)) - set(cluster.steps())
    expect(not unknown, f"the ledger has forgotten the steps {sorted(unknown)}")
