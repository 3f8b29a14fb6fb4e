"""A new job's ranks may open and put in turn, although the last job closed its writers."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import Lab, declaration, error_of, expect, filled
from sluice import Writer


@pytest.mark.usefixtures("one_run")
def test_last_jobs_close_blames_new_rank(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    layout = declaration(4, participants=4, fill_timeout=3)

    def job(step: int, gap: float) -> list[Writer]:
        writers = []
        for rank in range(4):
            writers.append(cluster.connect().writer("s", rank))
            writers[-1].put(step, filled(1), layout, start=(rank,))
            time.sleep(gap)
        return writers

    for writer in job(0, 0):
        writer.close() if trigger else writer.detach()
    reader = cluster.connect().reader("s", "g", timeout=20)
    reader.next().release()
    with ThreadPoolExecutor() as pool:
        second = pool.submit(job, 1, 2)
        cluster.await_status(lambda now: now["buffers"])
        error = error_of(reader.next)
        second.result()
    expect(error is None, error)
