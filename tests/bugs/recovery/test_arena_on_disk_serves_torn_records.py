"""With `--memory-dir` on a disk, a record that a power cut has torn is never served. The test
builds that file from two copies of the real arena."""

import numpy as np

from lab import KIB, MIB, Lab, expect, noise, wait_until

PAGE, GRANULE = 4 * KIB, 256


def field(step: int) -> bytes:
    """Each of its levels begins with rows of land."""
    levels = np.frombuffer(noise(4 * MIB, step), "uint8").reshape(-1, 256 * KIB).copy()
    levels[:, :PAGE] = 0
    return levels.tobytes()


def test_arena_on_disk_serves_torn_records(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    disk = lab.folder / "disk"
    cluster.start(0, "--memory-dir", disk)
    wait_until(lambda: any(disk.glob("*/arena")) or not cluster.running(), "the node")
    if not cluster.running():
        assert "--memory-dir" in cluster.log_file(0).read_text()  # A refusal loses nothing.
        return
    cluster.start_all()
    (arena,) = disk.glob("*/arena")
    cluster.put(0, field(0))
    written_back = arena.read_bytes()
    cluster.release(0).must()
    cluster.await_status(lambda now: not any(node["memory_used"] for node in now["nodes"]))
    cluster.put(1, new := field(1))

    cluster.kill(0)
    cached = arena.read_bytes()
    headers = [at for at in range(GRANULE, len(cached), GRANULE) if cached[at : at + 4] == b"SLCR"]
    last = max(at for at in headers if cached[at + 2 * PAGE : at + 3 * PAGE] in new)
    # The kernel had written the file in order, up to the page where its last fragment begins.
    if trigger:
        end = (last // PAGE + 1) * PAGE
        arena.write_bytes(cached[:end] + written_back[end:])
    (arena.parent / "log/boot").write_text("00000000-0000-0000-0000-000000000000\n")
    cluster.start_all()

    got = cluster.get(1)
    wrong = sum(one != other for one, other in zip(got.out, new, strict=False))
    expect(got.out == new, f"a get with exit code {got.code} has {wrong} wrong bytes")
