"""Each stream counts its own attempts, so `--of-attempt` takes only those that are named."""

from lab import Lab, declaration, expect, filled


def test_attempt_without_stream_restores_all(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()

    def put_to_both(value: int) -> None:
        for name in ("s", "other"):
            with cluster.connect().writer(name) as model:
                model.put(0, filled(8, value), declaration(8))

    def rewind_both() -> None:
        cluster.sluice("export", "--to", "saved").must()
        for name in ("s", "other"):
            cluster.sluice("rewind", name, 0).must()

    put_to_both(1)
    rewind_both()
    put_to_both(2)
    rewind_both()
    restore = "import", "--from", "saved", "--restore", "--of-attempt", 0
    refused = cluster.sluice(*restore)
    expect(refused.code == 2 and "STREAM" in refused.err and not cluster.steps("other"), refused)

    cluster.sluice(*restore, "s").must()
    assert (client.observer("s").open(0)["a"][:] == filled(8, 1)["a"]).all()
    assert not cluster.steps("other")
