"""The files that `sluice put` reads and `sluice get` writes."""

from pathlib import Path

import pytest

from lab import MIB, SLUICE, Cluster, Lab, expect, noise, run, wait_until

PLACE = ["--participant", 0, "--offset", 0]


def declare(cluster: Cluster, step: int, size: int) -> None:
    counts = ["--participants", 1, "--consumers", 1]
    cluster.sluice("declare", "s", step, "--bytes", size, *counts, "--fill-timeout", "9m").must()


def test_k03_mapped_write_breaks_parity(lab: Lab) -> None:
    """A put of a file that is written through a mapping fails, or its bytes outlast a crash."""
    cluster = lab.up("--nodes", 5, "--memory", "128MiB")
    Path("field").write_bytes(bytes(16 * MIB))
    model = lab.rank("""
        field = np.memmap("field", "int64", "r+")
        field[:] = 1
        print()
        while True:
            field[::64] += 1
    """)
    for step in range(4):
        declare(cluster, step, 16 * MIB)
    saved = [
        step for step in range(4) if cluster.sluice("put", "s", step, *PLACE, "field").code == 0
    ]
    model.kill()
    before = {step: cluster.get(step).must().out for step in saved}
    cluster.await_protected()
    cluster.kill(4)
    expect(all(cluster.gives(step, data) for step, data in before.items()), "the bytes changed")


@pytest.mark.parametrize("source", ["slice", "- <slice"])
def test_put_seals_growing_empty_file(lab: Lab, source: str) -> None:
    """A put does not seal if its file changes meanwhile, also if that was empty at first."""
    cluster = lab.up()
    Path("slice").touch()
    putter = lab.spawn("sh", "-c", f"exec {SLUICE} put s 0 --participant 0 --offset 0 {source}")
    threads = Path(f"/proc/{putter.pid}/task")
    wait_until(lambda: len(list(threads.iterdir())) > 1, "the put has opened its file and connects")
    Path("slice").write_bytes(noise(MIB))
    declare(cluster, 0, MIB)
    expect(putter.wait() == 1, "the put succeeded")
    expect(cluster.status()["buffers"][0]["missing_count"] == 1, "the put sealed")


@pytest.mark.parametrize("first", ["first", "-"])
def test_get_writes_into_own_draft(lab: Lab, first: str) -> None:
    """A descriptor that the caller did not open is refused, and never taken for another output."""
    lab.up().put(0, b"AAAABBBB")
    get = f"{SLUICE} get s 0 --consumer 0 --length 4 --offset 0 -o {first} --offset 4 -o /dev/fd/3"
    refused = run("sh", "-c", get)
    expect(refused.code != 0 and "was not given" in refused.err, refused)
    expect(refused.out == b"" and not Path("first").exists(), "it wrote all the same")
    run("sh", "-c", f"{get} 3>second").must()
    assert Path("second").read_bytes() == b"BBBB"
