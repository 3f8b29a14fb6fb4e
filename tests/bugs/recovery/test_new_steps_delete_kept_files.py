"""After a restore from a backup, the spill files of the later history are to stay until `forget`.
They go as soon as new steps are put and released.

Trigger: the later history began with a reboot. Its nodes return to the restored cluster, which then
serves a model. The control puts no new step.
"""

from pathlib import Path

from lab import Lab, eventually, expect, shell
from lab.flash import FLASH, put_backlog

RESTORED, LATER = (0, 1, 2), (3, 4)


def test_new_steps_delete_kept_files(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)

    def start_all_five() -> None:
        cluster.start_all()
        for node in LATER:
            cluster.start(node)
        cluster.await_protected(5)

    def spill_files() -> set[Path]:
        return {file for n in LATER for file in cluster.state_folder(n).glob("*flash*/segment-*")}

    cluster.start_all()
    cluster.stop()
    shell("mkdir backup; cp -a cluster cluster-node-[012] backup")
    cluster.power_off(*RESTORED)
    start_all_five()
    put_backlog(cluster)
    cluster.stop()
    kept = spill_files()
    assert kept

    cluster.power_off(*LATER)
    cluster.wipe(*RESTORED)
    shell("cp -a backup/. .")
    start_all_five()
    assert cluster.status()["keeps_lost_files"]
    for step in range(40 if trigger else 0):
        cluster.put(step, b"new", stream="next")
        cluster.release(step, stream="next").must()
    expect(not eventually(lambda: kept - spill_files(), 5), "kept files went without `forget`")

    cluster.sluice("forget").must()
    assert eventually(lambda: not spill_files())
