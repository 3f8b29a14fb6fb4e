"""Disks that fill up, lose power, or are mounted late."""

import fcntl
import os
import re
import struct
import tempfile
from pathlib import Path

import pytest

from lab.commands import run, shell

SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)  # For ext4's ioctl.


class Disk:
    """An empty ext4, in a sparse file in `images`. `options` are for mkfs.ext4.

    The kernel adds a loop device when none is free, and takes it back with the last mount, so also
    when a test is killed.
    """

    def __init__(self, folder: Path, size: str, images: Path, *options: object) -> None:
        if not os.access("/dev/loop-control", os.W_OK):
            pytest.skip("only root can use a loop device")
        self.folder = folder
        own = Path(tempfile.mkdtemp(prefix="image-", dir=images))
        self._image, unready = own / "ext4", own / "unready"
        run("mkfs.ext4", "-q", "-b", 4096, "-m", 0, *options, self._image, size).must()
        # A node may be watching the folder, so the disk is prepared elsewhere.
        run("mount", "--mkdir", "-o", "loop", self._image, unready).must()
        (unready / "lost+found").rmdir()
        unready.chmod(0o700)
        run("mount", "--mkdir", "--move", unready, folder).must()

    def cut_power(self) -> None:
        """All that was not synced is lost."""
        assert self.folder.is_mount()
        disk = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(disk, SHUT_DOWN, WITHOUT_FLUSHING)
        os.close(disk)

    def rot(self, sound: bytes, rotten: bytes) -> None:
        """Changes the device, and not what the kernel has cached of its files."""
        assert len(sound) == len(rotten)
        places = [
            found.start() for found in re.finditer(re.escape(sound), self._image.read_bytes())
        ]
        with self._image.open("r+b") as image:
            for place in places:
                os.pwrite(image.fileno(), rotten, place)

    def mount_again(self) -> None:
        run("umount", self.folder).must()
        run("mount", "-o", "loop", self._image, self.folder).must()


def fill_up(folder: Path) -> Path:
    """Takes all the room on its small device, with the file that it returns."""
    ballast = folder / "ballast"
    for _ in range(3):  # A sync gives back what ext4 had reserved.
        shell(f"sync -f '{folder}'; dd if=/dev/zero bs=4k >>'{ballast}' || true")
    return ballast


class Devices:
    """One for each of three nodes. They keep their files while they are not mounted."""

    def __init__(self, folder: Path, name: str) -> None:
        self.points = [folder / f"{name}-{node}" for node in range(3)]
        self.disks = [folder / f"{name}-disk-{node}" for node in range(3)]
        for each in (*self.points, *self.disks):
            each.mkdir(mode=0o700, exist_ok=True)

    def mount(self, *nodes: int) -> None:
        for node in nodes or range(3):
            run("mount", "--bind", self.disks[node], self.points[node]).must()

    def unmount(self, *nodes: int) -> None:
        for node in nodes or range(3):
            run("umount", "--lazy", self.points[node]).must()
