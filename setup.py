"""Lets pip build the extension, by handing it to CMake."""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

ROOT = Path(__file__).parent.resolve()


class BuildWithCMake(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        module = Path(self.get_ext_fullpath(extension.name))
        build = Path(self.build_temp)
        jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
        options = ["-DSLUICE_CLIENT_ONLY=ON", "-DBUILD_TESTING=OFF"]
        cmake("-S", ROOT, "-B", build, *options, f"-DPython_EXECUTABLE={sys.executable}")
        cmake("--build", build, "--target", "sluice_python", "--parallel", jobs)
        self.copy_file(build / "python" / "sluice" / module.name, module)


def cmake(*arguments: str | Path) -> None:
    subprocess.run(["cmake", *arguments], check=True)


setup(
    version=re.findall(r"project\(Sluice VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("sluice._native", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
)
