"""An operator accepts a rank's part with an empty `sluice put`."""

from lab import Lab, declaration, expect, filled


def test_accepting_part_under_run_name_does_nothing(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    halves = declaration(2, participants=2, fill_timeout=1)
    old = cluster.connect().writer("s", 0, run="old")
    old.put(0, filled(1), halves)
    old.detach()
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")
    new = [cluster.connect().writer("s", rank, run="new") for rank in range(2)]
    new[1].put(0, filled(1), halves, start=(1,))

    env = {"SLUICE_RUN": "new"} if trigger else {}
    done = cluster.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "/dev/null", env=env)
    state = cluster.status()["buffers"][0]["state"]
    expect(done.code != 0 or state == "ready", f"the command succeeded, and the step is {state}")
