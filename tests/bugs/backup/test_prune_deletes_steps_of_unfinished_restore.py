"""`prune` spares the steps that an interrupted restore has yet to bring."""

from lab import MIB, SLUICE, Lab, expect, noise
from lab.scripted import reboot


def test_prune_deletes_steps_of_unfinished_restore(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    for step in range(6):
        cluster.put(step, noise(MIB, step))
    cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    cluster.sluice("quota", "s", "--memory", "4MiB").must()
    restore = lab.spawn(SLUICE, "import", "--from", "saved", "--restore")
    cluster.await_status(lambda now: any(step["wait_cause"] == "quota" for step in now["buffers"]))
    restore.kill()
    restore.wait()

    if trigger:
        cluster.sluice("export", "s", "--to", "saved")
    cluster.sluice("prune", "--from", "saved")
    cluster.sluice("quota", "s", "--remove").must()
    done = cluster.sluice("import", "--from", "saved", "--restore")
    expect(cluster.steps() == list(range(6)), f"it has only steps {cluster.steps()}, after {done}")
