"""Earlier releases' own programs."""

import subprocess
from pathlib import Path

from lab.commands import ROOT


def release(version: str) -> Path:
    """The build folder of a release such as "0.4.0", laid out like `BUILD`, within its sources."""
    script = ROOT / "scripts/build-release.sh"
    return Path(subprocess.check_output([script, version], text=True).removesuffix("\n"))
