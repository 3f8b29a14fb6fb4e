"""Two of three nodes have their flash folders moved away, on devices with no room for new ones."""

import contextlib
import json
from pathlib import Path

from mounting import TRY_AGAIN

from lab import MIB, Lab, Status, eventually, expect, noise

ALL = (0, 1, 2)
MOVED = (1, 2)
STEPS = 70  # Enough that some are spilled.
DATA = noise(MIB)


class Site:
    """`step` of the stream "s" is on flash, and in memory too."""

    def __init__(self, lab: Lab) -> None:
        self.cluster = lab.nodes(len(ALL), "--flash", "100MiB")
        self._devices = [lab.device(f"device-{node}", "128m") for node in ALL]
        for node in ALL:
            self.cluster.start(node, "--flash-dir", self._devices[node] / "sluice")
        self.cluster.await_protected(len(ALL))
        for step in range(STEPS):
            self.cluster.put(step, DATA)
        self.step = self._await_step_in_both_tiers()
        # An evicted step could not be rebuilt without both folders, and would keep them awaited.
        for step in set(range(STEPS)) - {self.step}:
            self.cluster.release(step).must()
        self._folders = [Path(node["data_dirs"][1]) for node in self.cluster.status()["nodes"]]

    def _await_step_in_both_tiers(self) -> int:
        def in_both(status: Status) -> list[int]:
            return [
                s["step"]
                for s in status["buffers"]
                if s["durable"] and s["memory_bytes"] >= 1.5 * MIB
            ]

        return in_both(self.cluster.await_status(in_both))[0]

    def move_folder_away(self, node: int) -> None:
        self._folders[node].rename(self._devices[node] / "away")
        with contextlib.suppress(OSError), (self._devices[node] / "ballast").open("wb", 0) as file:
            while file.write(bytes(MIB)):
                pass

    def make_room(self, node: int) -> None:
        (self._devices[node] / "ballast").unlink()

    def put_folder_back(self, node: int) -> None:
        self.make_room(node)
        (self._devices[node] / "away").rename(self._folders[node])

    def awaits_its_folder(self, node: int) -> bool:
        record = json.loads((self.cluster.state_folder(node) / "node.json").read_text())
        return bool(record["missing_flash"])

    def restart_in_turn(self) -> None:
        """Each without its folder, and with its memory as it was."""
        for node in MOVED:
            self.cluster.kill(node)
            self.move_folder_away(node)
            self.cluster.start(node)
            self._await_joined(node)

    def restart_without_folders(self) -> None:
        self.restart_in_turn()
        # Nodes that rightly keep waiting use up the time.
        eventually(lambda: not any(map(self.awaits_its_folder, MOVED)), seconds=15)

    def _await_joined(self, node: int) -> None:
        pid = self.cluster.processes[node].pid
        self.cluster.await_status(lambda now: pid in [one["pid"] for one in now["nodes"]])

    def reboot(self) -> None:
        self.cluster.power_off(*self.cluster.running())
        for node in ALL:
            self.cluster.start(node)
        self.cluster.await_status(lambda now: now["quorum"])

    def look(self, wait: float) -> int:
        got = self.cluster.sluice("get", "s", self.step, "--observe", "--wait", wait, "-o", "-")
        assert got.code != 0 or got.out == DATA
        return got.code


def test_flash_given_up_before_it_is_rewritten(lab: Lab) -> None:
    """A step that only the moved folders can give is awaited, and not called lost."""
    site = Site(lab)
    site.restart_without_folders()
    site.reboot()
    code = site.look(wait=8)
    expect(code == TRY_AGAIN, f"the get exits with {code}")


def test_folders_are_given_up_once_the_new_ones_are_written(lab: Lab) -> None:
    site = Site(lab)
    site.restart_in_turn()
    for node in MOVED:
        site.make_room(node)
    expect(eventually(lambda: not any(map(site.awaits_its_folder, MOVED))), "they are awaited")
    site.reboot()
    expect(eventually(lambda: site.look(wait=3) == 0), "the step is not on the new flash")


def test_a_step_returns_with_its_folders(lab: Lab) -> None:
    site = Site(lab)
    site.restart_without_folders()
    site.reboot()
    assert site.look(wait=3) != 0
    site.cluster.kill(*MOVED)
    for node in MOVED:
        site.put_folder_back(node)
        site.cluster.start(node)
    expect(eventually(lambda: site.look(wait=3) == 0), "the step stays lost")
    expect(site.cluster.gives(site.step, DATA), "its consumer does not get it")


def test_folders_that_are_moved_during_the_reboot_are_awaited(lab: Lab) -> None:
    site = Site(lab)
    site.cluster.power_off(*ALL)
    for node in MOVED:
        site.move_folder_away(node)
    site.reboot()
    expect(site.look(wait=8) == TRY_AGAIN, "the step is not awaited")
