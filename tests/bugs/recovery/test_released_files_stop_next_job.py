"""A job that has released every step leaves no files that stop the next job."""

import time

from lab import THREE, Lab, expect
from lab.flash import FLASH, put_backlog


def test_released_files_stop_next_job(lab: Lab, trigger: bool) -> None:
    flash = lab.folder / "flash"
    cluster = lab.nodes(3, *FLASH, "--flash-dir", flash)
    cluster.start_all()
    for _ in range(2):
        put_backlog(cluster)
        for step in cluster.steps():
            cluster.release(step).must()
        time.sleep(0 if trigger else 3)
        cluster.stop()
        left = len(list(flash.glob("*/segment-*")))
        cluster.wipe(*THREE)
        for node in THREE:
            cluster.start(node)
        expect(
            cluster.reaches(lambda now: now["protected"], 20),
            f"{left} spill files were left, and only nodes {cluster.running()} have started",
        )
