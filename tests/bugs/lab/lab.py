"""One test's machine: its folder, its clusters and its processes."""

import os
import subprocess
import sys
import textwrap
from collections.abc import Sequence
from pathlib import Path
from typing import IO, Any, TypeVar

from history.network import Network
from lab.cluster import Cluster
from lab.commands import BUILD, SLUICE, run, shell
from lab.disks import Disk
from lab.local_cluster import LocalCluster
from lab.nodes import Nodes

SomeCluster = TypeVar("SomeCluster", bound=Cluster)


class Rank(subprocess.Popen[bytes]):
    """A process that the test talks with."""

    stdin: IO[bytes]
    stdout: IO[bytes]


class Lab:
    """$SLUICE_CLUSTER names the cluster that was made last."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def up(self, *options: object, name: str = "cluster", program: Path = SLUICE) -> LocalCluster:
        """Runs `sluice up`, by default with nodes of 64 MiB."""
        cluster = self.use(LocalCluster(self.folder / name, program))
        cluster.up(*options, *([] if "--memory" in options else ["--memory", "64MiB"]))
        return cluster

    def nodes(
        self,
        founders: int,
        *options: object,
        init: Sequence[object] = (),
        network: Network | None = None,
        name: str = "cluster",
        program: Path = SLUICE,
    ) -> Nodes:
        """Runs `sluice init`, and starts no node yet. `options` are for every node."""
        return self.use(Nodes(self.folder / name, founders, options, init, network, program))

    def use(self, cluster: SomeCluster) -> SomeCluster:
        os.environ["SLUICE_CLUSTER"] = str(cluster.file)
        return cluster

    def spawn(self, *words: object, **options: Any) -> "subprocess.Popen[bytes]":
        return subprocess.Popen([str(word) for word in words], **options)

    def rank(self, program: str, *place: object) -> Rank:
        """Runs Python that has `client`, and returns once that has printed a line."""
        head = (
            "import os, sys, time, numpy as np, sluice\n"
            "from lab import *\n"
            "client = sluice.connect()\n"
        )
        words = [*place, sys.executable, "-u", "-c", head + textwrap.dedent(program)]
        # With a buffer, `communicate` would miss a second line that came with the first.
        process = Rank([*map(str, words)], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert process.stdout.readline(), "the rank failed"
        return process

    def disk(self, name: str, size: str, *options: object) -> Disk:
        """Mounts a disk of that size, such as "64m". `options` are for mkfs.ext4."""
        return Disk(self.folder / name, size, self.folder, *options)

    def device(self, name: str, size: str, *options: object) -> Path:
        """A disk that will not lose power, and so spends no room on a journal."""
        return self.disk(name, size, "-O", "^has_journal", *options).folder

    def tmpfs(self, name: str, size: str) -> Path:
        """Mounts a file system in memory."""
        folder = self.folder / name
        folder.mkdir(parents=True, exist_ok=True)
        run("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "lab", folder).must()
        return folder

    def compile(self, source: Path, *options: object) -> Path:
        """Builds a C, C++ or Fortran program against an installation of this build."""
        prefix = self.folder / "prefix"
        if not prefix.exists():
            run("cmake", "--install", BUILD, "--prefix", prefix, quiet=True).must()
        (package,) = prefix.glob("**/pkgconfig/sluice.pc")
        module = shell(f"pkg-config --variable=fortran_source {package}").strip()
        compilers = {".c": ["cc"], ".cpp": ["c++", "-std=c++20"], ".f90": ["gfortran", module]}
        flags = shell(f"pkg-config --cflags --libs {package}").split()
        program = self.folder / source.stem
        run(*compilers[source.suffix], source, "-o", program, "-pthread", *flags, *options).must()
        return program
