"""No step is called durable while the flash folder is in memory."""

import shutil

from lab import MIB, Lab, LocalCluster, expect, noise, shell
from lab.flash import FLASH, content


def test_flash_on_tmpfs_is_called_durable(lab: Lab, trigger: bool) -> None:
    flash = lab.tmpfs("flash", "1g") if trigger else lab.folder / "flash"
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))
    started = cluster.sluice(
        "up",
        "--dir",
        cluster.folder,
        "--memory",
        "64MiB",
        "--flash",
        "256MiB",
        "--flash-dir",
        flash,
    )
    if trigger and started.code == 1 and "flash" in started.err:
        return
    started.must()
    for step in range(12):
        cluster.put(step, noise(8 * MIB, step))
    cluster.await_status(lambda now: now["buffers"][-1]["flash_bytes"] > 0)
    if not cluster.reaches(lambda now: now["buffers"][-1]["durable"], 15):
        assert trigger
        return

    cluster.power_off()
    if trigger:
        for folder in flash.iterdir():
            shutil.rmtree(folder)
    cluster.sluice("up", "--dir", cluster.folder, "--wait", 20)
    got = cluster.sluice("get", "s", 11, "--observe", "--wait", 15, "-o", "-")
    expect(got.out == noise(8 * MIB, 11), f"after a reboot, a durable step gave {got}")


def test_flash_on_overlay_is_called_durable(lab: Lab, trigger: bool) -> None:
    layers, flash = lab.tmpfs("layers", "1g"), lab.folder / "flash"
    shell(f"cd {layers} && mkdir lower upper work {flash}")
    if trigger:
        options = "lowerdir=lower,upperdir=upper,workdir=work"
        shell(f"cd {layers} && mount -t overlay -o {options} - {flash}")
    cluster = lab.nodes(3, *FLASH, "--flash-dir", flash)
    cluster.start_all()
    for step in range(15):
        cluster.put(step, content(step))
    cluster.await_status(lambda now: any(step["flash_bytes"] for step in now["buffers"]))

    durable = cluster.reaches(lambda now: any(step["durable"] for step in now["buffers"]), 10)
    expect(durable != trigger, f"{durable=}")
    expect(("on a volume" in cluster.sluice("status").text) == trigger, "what to do is not said")
