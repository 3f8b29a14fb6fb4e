"""Lets pip build the package with CMake alone, so that it needs no package index.

As a program, it packs a package that is already built: wheel_backend.py PREFIX FOLDER PLATFORM
"""

import base64
import hashlib
import os
import re
import subprocess
import sys
import sysconfig
import tempfile
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
VERSION = re.findall(r"project\(Sluice VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[0]
METADATA = f"""\
Metadata-Version: 2.1
Name: sluice
Version: {VERSION}
Summary: Python client of Sluice: staging buffers for coupled simulations
Requires-Python: >=3.10
Requires-Dist: numpy>=1.22
Provides-Extra: xarray
Requires-Dist: xarray; extra == "xarray"
Description-Content-Type: text/markdown

"""


def cmake(*arguments: str | Path) -> None:
    subprocess.run(["cmake", *arguments], check=True)


def build_package(build: Path, prefix: Path) -> None:
    jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
    options = ["-DSLUICE_CLIENT_ONLY=ON", "-DBUILD_TESTING=OFF"]
    cmake("-S", ROOT, "-B", build, *options, f"-DPython_EXECUTABLE={sys.executable}")
    cmake("--build", build, "--target", "sluice_python", "--parallel", jobs)
    cmake("--install", build, "--component", "python", "--prefix", prefix)


def record_of(name: str, contents: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(contents).digest()).decode().rstrip("=")
    return f"{name},sha256={digest},{len(contents)}\n"


def pack(prefix: Path, wheel_directory: str, platform: str) -> str:
    """Makes a wheel of the package that is installed under `prefix`, and returns its name."""
    python = f"cp{sys.version_info.major}{sys.version_info.minor}"
    tag = f"{python}-{python}{sys.abiflags}-{platform}"
    info = f"sluice-{VERSION}.dist-info"
    site = prefix / "lib/python"
    package = (file for file in sorted(site.rglob("*")) if file.is_file())
    files = {str(file.relative_to(site)): file.read_bytes() for file in package} | {
        f"{info}/METADATA": METADATA.encode() + (ROOT / "docs/python.md").read_bytes(),
        f"{info}/WHEEL": f"Wheel-Version: 1.0\nRoot-Is-Purelib: false\nTag: {tag}\n".encode(),
        f"{info}/LICENSE": (ROOT / "LICENSE").read_bytes(),
    }
    records = "".join(record_of(*file) for file in files.items()) + f"{info}/RECORD,,\n"
    name = f"sluice-{VERSION}-{tag}.whl"
    with zipfile.ZipFile(Path(wheel_directory, name), "w", zipfile.ZIP_DEFLATED) as wheel:
        for file in (*files.items(), (f"{info}/RECORD", records.encode())):
            wheel.writestr(*file)
    return name


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    with tempfile.TemporaryDirectory() as build:
        prefix = Path(build, "installed")
        build_package(Path(build), prefix)
        return pack(prefix, wheel_directory, re.sub("[-.]", "_", sysconfig.get_platform()))


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    name = f"sluice-{VERSION}"
    archive = Path(sdist_directory, f"{name}.tar.gz").resolve()
    package_info = f"--add-virtual-file={name}/PKG-INFO:{METADATA}"
    command = ["git", "archive", f"--prefix={name}/", package_info, f"--output={archive}", "HEAD"]
    subprocess.run(command, cwd=ROOT, check=True)
    return archive.name


if __name__ == "__main__":
    pack(Path(sys.argv[1]), sys.argv[2], sys.argv[3])
