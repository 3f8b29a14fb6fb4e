"""pip builds a wheel from a git URL, and it works in an environment that has only NumPy."""

import re
import subprocess
import sys
import venv
from pathlib import Path

import numpy as np
import pytest

import sluice
from support import ROOT, manual_blocks, run_program


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def commit_sources(repository: Path) -> None:
    """Makes a repository of the working tree, so that uncommitted changes are tested too."""
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    git = ["git", *identity, f"--git-dir={repository / '.git'}", f"--work-tree={ROOT}"]
    run("git", "init", "--quiet", repository)
    run(*git, "add", "--", str(ROOT))
    run(*git, "commit", "--quiet", "--message", "Snapshot")


def test_a_wheel_from_a_git_url_hands_steps_over(
    cluster: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("PYTHONPATH", raising=False)
    monkeypatch.setenv("CMAKE_BUILD_TYPE", "None")  # Unoptimised, it compiles sooner.
    pip = [sys.executable, "-m", "pip", "--isolated"]
    offline = ["--no-index", "--no-deps", "--no-cache-dir"]
    commit_sources(tmp_path / "sluice")
    run(*pip, "wheel", *offline, "--wheel-dir", tmp_path, f"git+file://{tmp_path}/sluice")
    (wheel,) = tmp_path.glob(f"sluice-{sluice.__version__}-*.whl")

    venv.create(tmp_path / "env")
    python = tmp_path / "env/bin/python"
    (packages,) = tmp_path.glob("env/lib/python*/site-packages")
    for part in Path(np.__file__).parents[1].glob("numpy*"):
        (packages / part.name).symlink_to(part)
    run(*pip, "--python", python, "install", "--no-index", wheel)

    hand_off = "".join(manual_blocks("python", "handoff.md"))
    assert run_program(python, hand_off, cluster) == "".join(manual_blocks("text", "handoff.md"))
    assert (packages / "sluice/py.typed").exists()
    assert (packages / "sluice/_native.pyi").exists()

    (extension,) = packages.glob("sluice/_native.*.so")
    exports = run("nm", "--dynamic", "--defined-only", "--format=just-symbols", extension)
    assert exports.split() == ["PyInit__native"]
    libraries = re.findall(r"(\S+?)\.so\S* => (\S+)", run("ldd", extension))
    outside = {name for name, path in libraries if not path.startswith(str(packages))}
    assert outside <= {"libc", "libm", "libgcc_s", "libstdc++"}
    assert "libxxhash" not in dict(libraries), "another build of it may have been loaded first"
