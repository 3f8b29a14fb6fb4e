"""No command of an earlier release changes this one's data, unless it is told to discard it."""

import shutil
import subprocess
from pathlib import Path

import pytest

from lab import SLUICE, THREE, Cluster, Lab, expect, release, run
from lab.flash import FLASH, put_backlog, unreadable


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
@pytest.mark.parametrize("layout", ["shared", "own"])
def test_earlier_releases_delete_nothing(lab: Lab, version: str, layout: str) -> None:
    old = release(version) / "bin/sluice"
    cluster = lab.use(Cluster(lab.folder / "cluster"))
    if layout == "own":
        run(
            SLUICE, "init", "--dir", cluster.folder, *(f"127.1.0.{n + 1}:7000" for n in THREE)
        ).must()

    def node_words(node: int) -> list[object]:
        shared = ["--dir", cluster.folder, "--nodes", 3]
        own = ["--cluster", cluster.file, "--state-dir", lab.folder / f"state-{node}"]
        where = shared if layout == "shared" else own
        return [
            "node",
            *where,
            "--id",
            node,
            "--interface",
            f"127.1.0.{node + 1}",
            "--memory",
            "64MiB",
            *FLASH,
        ]

    def start() -> list["subprocess.Popen[bytes]"]:
        nodes = [lab.spawn(SLUICE, *node_words(node)) for node in THREE]
        cluster.await_protected(3)
        return nodes

    def files() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in lab.folder.rglob("*") if file.is_file()}

    def slip() -> None:
        before = files()
        runs: list[list[str]] = [[], ["--run", "next"]] if layout == "shared" else [[]]
        for words in runs:
            started = run("timeout", 20, old, *node_words(0), *words)
            expect(started.code == 1, f"the node was not refused: {started}")
        run(old, "down", "--dir", cluster.folder if layout == "shared" else lab.folder / "state-0")
        changed = {file for file, _ in before.items() ^ files().items()}
        expect(not changed, f"these have changed: {changed}")

    nodes = start()
    durable = put_backlog(cluster)
    memories = [node["data_dirs"][0] for node in cluster.status()["nodes"]]
    for node in nodes:
        node.terminate()
    assert [node.wait() for node in nodes] == [0, 0, 0]
    slip()
    for memory in memories:
        expect(Path(memory, "arena").exists(), f"{memory} was emptied")
        shutil.rmtree(memory)
    slip()
    start()
    expect(not unreadable(cluster, durable), "durable steps are gone")
