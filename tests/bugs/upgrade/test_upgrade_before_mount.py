"""Earlier releases recorded no mount point, and this one first starts before the mount."""

import json
from pathlib import Path

import numpy as np
import pytest
from stored_clusters import HOME, unpack, values

from lab import Lab, LocalCluster, error_of, expect, run
from sluice import errors

EVICTED = range(3, 8)  # Of "ocean".


def move_flash_to(device: Path, mount_point: Path, cluster: LocalCluster) -> None:
    """As if the store had been made with that --flash-dir."""
    for path in cluster.folder.glob("node-*/node.json"):
        record = json.loads(path.read_text())
        folder = Path(record["flash_folder"])
        if folder.is_dir():
            folder.rename(device / folder.name)
        path.write_text(json.dumps({**record, "flash_folder": str(mount_point / folder.name)}))
    settings = json.loads((cluster.folder / "local.json").read_text())
    settings["options"]["flash_dir"] = str(mount_point)
    (cluster.folder / "local.json").write_text(json.dumps(settings))


@pytest.mark.parametrize("store", ["0.1.0-stopped", "0.2.0-killed", "0.3.0-stopped"])
def test_an_earlier_store_awaits_its_flash(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    device, mount_point = HOME / "device", HOME / "nvme"
    for folder in (device, mount_point):
        folder.mkdir()
    move_flash_to(device, mount_point, cluster)
    cluster.sluice("up", "--dir", cluster.folder)
    reader = cluster.connect().reader("ocean", "g", timeout=5)
    early = error_of(lambda: reader.open(EVICTED[0])["field"][:])
    expect(isinstance(early, errors.UnavailableError), early)

    run("mount", "--bind", device, mount_point).must()
    cluster.await_protected(4)
    cluster.reboot()
    reader = cluster.connect().reader("ocean", "g")
    for number in EVICTED:
        assert np.array_equal(reader.open(number)["field"][:], values(number))
