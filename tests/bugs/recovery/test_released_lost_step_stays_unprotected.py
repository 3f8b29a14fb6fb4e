"""A lost step with `keep_newest` keeps the cluster unprotected for good, although every consumer
has released it.

Trigger: two of five hosts reboot, which costs a finished stream its last step. The consumer
releases it, as docs/recovery.md says. The step stays for observers, who cannot read it, and no
later step will come. `status` never says protected again, so whatever waits for that, such as
restarts in turn, waits for ever, and it no longer tells whether other streams are safe. Only
`abort` or a rewind helps.
Cause: src/core/steps/lifecycle.cpp (`IsKept`) keeps a lost step, and src/node/gateway/surveyor.cpp
(`Summarise`) counts every lost one. `down` and `remove` do leave out steps that are only kept.
"""

from lab import MIB, Lab, declaration, expect, filled, open_bug


@open_bug("released_lost_step_stays_unprotected")
def test_released_lost_step_stays_unprotected(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()
    client = cluster.connect()
    with client.writer("s") as model:
        model.put(0, filled(8 * MIB), declaration(8 * MIB, keep_newest=trigger))
    cluster.power_off(3, 4)
    cluster.start(3)
    cluster.start(4)
    cluster.await_status(lambda now: [step["state"] for step in now["buffers"]] == ["lost"])

    client.reader("s", "g").release(0)
    protected = cluster.reaches(lambda now: now["protected"], 25)
    expect(
        protected, f"25 s after the last release of the only step:\n{cluster.sluice('status').text}"
    )
