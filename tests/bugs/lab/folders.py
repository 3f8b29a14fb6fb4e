"""Changing a folder that a running node uses."""

import shutil
from pathlib import Path

from lab.waiting import wait_until


def delete_in_use(folder: Path | str) -> None:
    """The node may add or delete a file meanwhile, which fails one pass."""
    assert Path(folder).is_dir()

    def deleted() -> bool:
        try:
            shutil.rmtree(folder)
        except OSError as error:
            print(error)
            return False
        return True

    wait_until(deleted, f"{folder} to be deleted")
