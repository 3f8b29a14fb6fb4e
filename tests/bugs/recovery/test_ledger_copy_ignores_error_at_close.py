"""A write of the ledger's copy that fails only at its sync or close does not count as on disk."""

from pathlib import Path

from lab import MIB, Lab, LocalCluster, expect, noise, run

STEPS = 12  # They fill more than half of the memory, and so go to flash.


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
