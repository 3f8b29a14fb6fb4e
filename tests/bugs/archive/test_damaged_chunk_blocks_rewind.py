"""A rewind replaces a damaged chunk."""

from pathlib import Path

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


def test_damaged_chunk_blocks_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        put(writer, *range(4))
    archive(cluster).must()
    if trigger:
        Path("out/a/0.0").write_bytes(Path("out/a/0.0").read_bytes()[:20])
    cluster.sluice("rewind", "s", 0).must()
    with cluster.connect().writer("s") as writer:
        put(writer, *range(4), plus=100)
    archive(cluster, "--replace")
    cluster.sluice("prune", "--from", "out")
    ended = archive(cluster, "--replace")
    expect(ended.code == 0 and opened().a.values[:, 0].tolist() == [100, 101, 102, 103], str(ended))
