"""A prune on another host leaves a running archive alone, though locks do not span hosts."""

from lab import PATIENCE, SLUICE, Lab, expect, run, wait_until
from lab.archives import start_archive, steps_in
from lab.models import put


def test_prune_stops_running_archive(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    (lab.folder / "shared").mkdir()
    for host in "compute", "login":
        (lab.folder / host).mkdir()
        lab.spawn(
            "bindfs",
            "-f",
            "-o",
            "attr_timeout=0,entry_timeout=0,negative_timeout=0",
            "shared",
            host,
        )
        wait_until((lab.folder / host).is_mount, "the mount")
    archiver = start_archive(lab, to="compute/out")
    with cluster.connect().writer("s") as writer:
        put(writer, 0)
        wait_until(lambda: steps_in("shared/out") == [0], "the first row")
        pruned = run(SLUICE, "prune", "--from", "login/out" if trigger else "compute/out")
        put(writer, 1)
    code = archiver.wait(PATIENCE)
    expect(code == 0, f"the prune exits with {pruned.code}, and the archive with {code}")
