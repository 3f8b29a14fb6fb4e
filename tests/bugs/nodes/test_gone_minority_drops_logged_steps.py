"""Giving up one node of three loses steps that both others hold, and brings released ones back.

One host of three is destroyed, and the other two nodes' processes are killed and started again, as
`srun` does to a step whose host has failed. Each fault is covered. `sluice recover` advises
`--accept-loss --gone 2`, and says that the later steps that this costs are those "which only those
voters knew".

Right: steps 10 to 59. They are committed in both survivors' logs, and whole in their arenas. An
empty node 2 in place of the command gives exactly those, which is the control. Got: steps 0 to
about 22. Some 37 acknowledged, complete steps are gone, none of which `recover` had named, and the
10 released ones are back, as `lost`.

Cause: a restarted node's replica is its copy on disk, up to a second old, until a leader commits.
`Refounding::NeedsSalvage` (src/consensus/refounding.cpp) takes `--gone` for a reason to salvage,
though only a minority is named, and `Replica::Salvage` (src/node/replication/replica.cpp) then
leaves out all unapplied entries (`keeps_steps`), also those that are known to be committed, or that
a majority of the logs has.

The rule: nodes that are named as gone count as voters that came back empty, so that a group which
could be refounded is. And a salvage applies every entry that a surviving log shows to be committed.
"""

from lab import Lab, declaration, expect, filled, open_bug

SIZE = 20_000


@open_bug("gone_minority_drops_logged_steps")
def test_gone_minority_drops_logged_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    for step in range(20):
        writer.put(step, filled(SIZE, step), declaration(SIZE))
    cluster.sluice("subscribe", "other", "g").must()  # This waits for the disks.
    for step in range(20, 60):
        writer.put(step, filled(SIZE, step), declaration(SIZE))
    for step in range(10):
        reader.release(step)
    # Every node has applied all of that.
    assert cluster.steps() == list(range(10, 60))

    cluster.kill(0, 1, 2)
    cluster.wipe(2)
    cluster.start(0)
    cluster.start(1)
    cluster.await_status(lambda now: now["missing_nodes"] == [2])
    if trigger:
        advice = cluster.sluice("recover")
        print(advice.text)
        assert "--accept-loss --gone 2`" in advice.text
        cluster.sluice("recover", "--accept-loss", "--gone", 2).must()
    else:
        cluster.start(2)
    cluster.await_status(lambda now: now["quorum"])

    held = set(cluster.steps())
    lost, back = sorted(set(range(10, 60)) - held), sorted(held & set(range(10)))
    expect(not lost and not back, f"acknowledged steps are gone: {lost}; released are back: {back}")
