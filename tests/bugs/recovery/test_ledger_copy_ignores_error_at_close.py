"""If the file system reports a failed write only at close, nodes take the ledger for synced, and a
reboot loses steps that were `durable`.

Trigger: the nodes' folders are on a shared file system whose quota fills, flash is local, and later
the hosts reboot. Such errors come at the sync or close of the descriptor that wrote: see
sshfs_flush in https://github.com/libfuse/sshfs/blob/master/sshfs.c, and close(2) on NFS. Recent
kernels' NFS may repeat the error to a later descriptor, so this is rare. It was shown on a mock
only. The control has the same quota, reported by `write`, and no step is then called durable.
Cause: `Store` in src/node/replication/disk_copy.cpp appends through one descriptor and syncs
through another (`RealDirectory` in src/io/files.cpp), and `Descriptor` in src/io/descriptor.h drops
the result of close. Neither the log nor `status` has a word.
"""

from pathlib import Path

from lab import MIB, Lab, LocalCluster, expect, noise, open_bug, run

STEPS = 12  # They fill more than half of the memory, and so go to flash.


@open_bug("ledger_copy_ignores_error_at_close")
def test_ledger_copy_ignores_error_at_close(lab: Lab, trigger: bool) -> None:
    mock, over_quota = lab.folder / "quota.so", lab.folder / "over-quota"
    source = Path(__file__).with_name("late_quota.cpp")
    run("c++", "-std=c++20", "-shared", "-fPIC", "-o", mock, source).must()
    cluster = LocalCluster(lab.folder / "cluster")
    quota = {"LD_PRELOAD": str(mock), "OVER_QUOTA": str(over_quota)} | (
        {"LATE": "1"} if trigger else {}
    )
    sizes = ["--nodes", 3, "--memory", "64MiB", "--flash", "200MiB"]
    cluster.sluice("up", "--dir", cluster.folder, *sizes, env=quota).must()
    cluster.put(0, noise(3 * MIB, 0))
    cluster.await_protected()

    over_quota.touch()
    for step in range(1, STEPS):
        if cluster.try_put(step, noise(3 * MIB, step), wait=5).code != 0:
            break
    cluster.reaches(lambda now: sum(step["durable"] for step in now["buffers"]) >= 2, 15)
    durable = [step["step"] for step in cluster.status()["buffers"] if step["durable"]]
    assert any(cluster.folder.rglob("segment-*")), "nothing was spilled"
    cluster.power_off()
    over_quota.unlink()
    cluster.up()

    lost = [step for step in durable if not cluster.gives(step, noise(3 * MIB, step), wait=5)]
    expect(not lost, f"steps {durable} were called durable, and a reboot lost {lost}")
