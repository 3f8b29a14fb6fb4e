"""Every command that deletes or replaces, against every state of a folder with unreleased steps."""

import shutil
import signal
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import pytest
from operating import gives_all, log_in, mounted, spill, unmounted

from lab import Lab, LocalCluster, expect, run

State = Callable[[Lab, LocalCluster], AbstractContextManager[Path]]
STATES: dict[str, State] = {}
MEETING = ["--nodes", 3, "--id", 0, "--run", "next", "--interface", "127.0.0.1", "--wait", 1]
COMMANDS: list[list[object]] = [
    ["down"],
    ["node", *MEETING, "--memory", "64MiB"],
    ["init", "--force", "a:1", "b:1", "c:1"],
    ["up", "--memory", "64MiB", "--wait", 20],
    ["down"],
]


def state(enter: Callable[[Lab, LocalCluster], Iterator[Path]]) -> None:
    """A state yields the folder to give the commands, and then undoes the operator's slip."""
    STATES[enter.__name__] = contextmanager(enter)


def stop_whatever_runs(folder: Path) -> None:
    cluster = LocalCluster(folder)
    if cluster.try_status(1):
        cluster.kill(how=signal.SIGTERM)


@state
def running(_: Lab, cluster: LocalCluster) -> Iterator[Path]:
    pids = [node["pid"] for node in cluster.nodes()]
    yield cluster.folder
    expect([node["pid"] for node in cluster.nodes()] == pids, "the cluster was stopped")


@state
def stopped(_: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.kill(how=signal.SIGTERM)
    yield cluster.folder


@state
def killed(_: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.kill()
    yield cluster.folder


@state
def rebooted(_: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.power_off()
    yield cluster.folder


@state
def unmounted_after_a_reboot(lab: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.power_off()
    with unmounted(lab.folder / "nvme"):
        yield cluster.folder


@state
def moved(lab: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.kill()
    aside = cluster.folder.rename(lab.folder / "aside")
    yield cluster.folder
    stop_whatever_runs(cluster.folder)
    shutil.rmtree(cluster.folder)
    aside.rename(cluster.folder)


@state
def copied(lab: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.kill(how=signal.SIGTERM)
    yield shutil.copytree(cluster.folder, lab.folder / "copy")


@state
def on_another_host(lab: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.kill(how=signal.SIGTERM)
    log_in(lab, "other")
    yield cluster.folder
    expect(not cluster.try_status(1), "the nodes run without their memory")
    log_in(lab, "own")


@state
def without_records(_: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.power_off()
    records = {path: path.read_text() for path in cluster.folder.glob("node-*/node.json")}
    for path in records:
        path.unlink()
        path.with_name("node.lock").unlink()
    yield cluster.folder
    stop_whatever_runs(cluster.folder)
    for path, text in records.items():
        path.write_text(text)


@state
def with_damaged_records(_: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.power_off()
    records = {path: path.read_text() for path in cluster.folder.glob("node-*/node.json")}
    for path, text in records.items():
        path.write_text(text[:20])
    yield cluster.folder
    for path, text in records.items():
        path.write_text(text)


@state
def without_node_folders(_: Lab, cluster: LocalCluster) -> Iterator[Path]:
    cluster.kill()
    for folder in cluster.folder.glob("node-*"):
        shutil.rmtree(folder)
    yield cluster.folder


@pytest.mark.parametrize("name", STATES)
def test_no_command_loses_a_step_without_discard(lab: Lab, name: str) -> None:
    log_in(lab, "own")
    cluster = lab.up("--flash", "256MiB", "--flash-dir", mounted(lab.folder / "nvme"))
    steps = spill(cluster)
    with STATES[name](lab, cluster) as folder:
        for command in COMMANDS:
            cluster.sluice(*command, "--dir", folder)
        cluster.sluice("clean", "/dev/shm", lab.folder / "nvme").must()
    expect(cluster.sluice("up", "--dir", cluster.folder).code == 0, "the cluster does not start")
    expect(gives_all(cluster, steps), "a step is gone")

    cluster.sluice("down", "--dir", cluster.folder, "--discard").must()
    left = run("find", cluster.folder, lab.folder / "nvme", "-mindepth", 1).must().text
    expect(not left, left)
