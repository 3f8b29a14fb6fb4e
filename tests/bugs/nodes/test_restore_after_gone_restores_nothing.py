"""A restore puts back the saved steps of which the cluster has only the records."""

from lab import MIB, THREE, Lab, expect, noise

STEPS = range(3)


def test_restore_after_gone_restores_nothing(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in STEPS:
        cluster.put(step, noise(MIB, step))
    cluster.sluice("export", "--to", "saved").must()
    if trigger:
        cluster.wipe(0, 1)
        cluster.sluice("recover", "--accept-loss", "--gone", "0,1").must()
        cluster.start(3)
        cluster.start(4)
        cluster.await_status(
            lambda now: now["quorum"] and [node["state"] for node in now["nodes"]] == ["up"] * 3
        )
    else:
        cluster.power_off(*THREE)
        cluster.start_all()

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    if cluster.sluice("next", "s", "--consumer", 0).code != 0:
        cluster.sluice("confirm", "s", "--consumer", 0).must()
    back = [step for step in STEPS if cluster.gives(step, noise(MIB, step), wait=10)]
    expect(back == list(STEPS), f"steps {back} are back after {restored}")
