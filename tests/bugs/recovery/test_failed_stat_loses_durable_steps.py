"""A passing error of `stat` on spill files makes no step read as lost."""

from pathlib import Path

from lab import MIB, Lab, eventually, expect, noise, run


def test_failed_stat_loses_durable_steps(lab: Lab, trigger: bool) -> None:
    run(
        "cc", "-shared", "-fPIC", Path(__file__).with_name("unreadable_inodes.c"), "-o", "fault.so"
    ).must()
    cluster = lab.up("--flash", "256MiB")
    for step in range(12):
        cluster.put(step, noise(8 * MIB, step))
    cluster.await_status(lambda now: now["buffers"][-1]["durable"])

    cluster.power_off()
    fault = lab.folder / "fault"
    if trigger:
        fault.touch()
    faulty = {"LD_PRELOAD": str(lab.folder / "fault.so"), "FAULT": str(fault)}
    cluster.sluice("up", "--dir", cluster.folder, "--wait", 20, env=faulty)
    get = ("get", "s", 11, "--observe", "--wait", 5, "-o", "-")
    during = cluster.sluice(*get)
    fault.unlink(missing_ok=True)
    is_back = eventually(lambda: cluster.sluice(*get, quiet=True).out == noise(8 * MIB, 11), 30)
    expect(
        during.code != 6 and is_back,
        f"the step is {'back' if is_back else 'still lost'} after the fault, during "
        f"which it gave {during}",
    )
