"""A restore serves no discarded step of a forgotten stream of the same name."""

from lab import Lab, expect
from lab.scripted import data, reboot


def test_restore_prefers_forgotten_streams_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.put(0, b"abandoned")
    cluster.sluice("export", "s", "--to", "earlier").must()
    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("export", "s", "--to", "earlier").must()
    with cluster.connect() as client:
        for member in range(600):  # So that the stream goes dormant.
            client.close_stream(f"member-{member}")
    cluster.sluice("forget").must()

    cluster.put(0, data(0))
    folder = "earlier" if trigger else "another"
    if cluster.sluice("export", "s", "--to", folder).code != 0:
        assert trigger
        return  # A refusal loses nothing.
    reboot(cluster)
    cluster.sluice("import", "--from", folder, "--restore").must()
    cluster.sluice("next", "s", "--consumer", 0)
    cluster.sluice("confirm", "s", "--consumer", 0).must()
    got = cluster.get(0)
    expect(got.out == data(0), f"step 0 is not the one that was lost: {got}")
