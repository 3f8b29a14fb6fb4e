"""Ways to run `sluice archive`, and to read what it has saved."""

import subprocess
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import xarray

import sluice
from lab.cluster import Cluster
from lab.commands import SLUICE, Outcome
from lab.lab import Lab
from lab.waiting import wait_until


def archive(cluster: Cluster, *options: object, to: object = "out") -> Outcome:
    return cluster.sluice("archive", "s", "--to", to, "--threads", 2, *options)


def start_archive(lab: Lab, *options: object, to: object = "out") -> "subprocess.Popen[bytes]":
    return lab.spawn(SLUICE, "archive", "s", "--to", to, "--threads", 2, *options)


def await_release(client: sluice.Client) -> None:
    observer = client.observer("s")
    wait_until(lambda: not observer.steps(), "every step to be released")


def opened(folder: Path | str = "out", **options: object) -> xarray.Dataset:
    store: xarray.Dataset = xarray.open_zarr(folder, chunks=None, **options)
    return store.load()


def steps_in(folder: Path | str = "out") -> list[int]:
    return [*map(int, opened(folder).step.values)] if Path(folder, ".zmetadata").exists() else []


def archive_until_idle(lab: Lab, cluster: Cluster, *options: object) -> None:
    archiver = lab.spawn(SLUICE, "archive", "ocean", *options)
    wait_until(lambda: not cluster.steps("ocean"), "the archive to catch up")
    archiver.kill()
    archiver.wait()


def archived(cluster: Cluster, *options: object) -> xarray.Dataset | None:
    """None if the command refuses with a message, and keeps the steps that it has not saved."""
    done = archive(cluster, *options)
    if done.code == 1 and done.err and cluster.steps():
        return None
    done.must()
    return opened()


def put_and_archive(
    cluster: Cluster,
    steps: Iterable[tuple[list[sluice.Array], Mapping[str, Any]]],
    *options: object,
) -> xarray.Dataset | None:
    """Each step of the stream "s" has arrays of its own."""
    with cluster.connect().writer("s") as model:
        for number, (arrays, values) in enumerate(steps):
            model.put(number, values, sluice.Declaration(arrays))
    return archived(cluster, *options)
