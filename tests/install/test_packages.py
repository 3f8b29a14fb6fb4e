"""Each way of installing carries a hand-off, outside the checkout and without root."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest
from harness import BUILD, HANDOFF_OUTPUT, pkg_config, run

from support import ROOT

NOBODY = 65534

# Compiling the C++ again would take minutes, so this launcher copies the main build's objects.
REUSE_OBJECT = """#!/bin/sh
while [ "$1" != -o ]; do shift; done
cp "../../objects/$2" "$2"
"""


@pytest.fixture
def home() -> Iterator[Path]:
    """A folder that any user can write to."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o777)
        yield Path(folder)


def examples_of(prefix: Path) -> Path:
    return prefix / "share/doc/sluice/examples/handoff"


def build_with_pkg_config(prefix: Path, home: Path) -> None:
    """Uses the lines that docs/install.md gives."""
    build = partial(run, cwd=home)
    sources, flags = examples_of(prefix), pkg_config(prefix, "--cflags", "--libs")
    module, libs = pkg_config(prefix, "--variable=fortran_source"), pkg_config(prefix, "--libs")
    build("gfortran", *module, sources / "produce.f90", *libs, "-o", "produce_fortran")
    build("cc", sources / "consume.c", *flags, "-o", "consume_c")
    build("c++", "-std=c++20", sources / "consume.cpp", *flags, "-o", "consume_cpp")


def assert_hands_off(prefix: Path, home: Path, consumer: str) -> None:
    user = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if os.geteuid() == 0 else {}
    environment = {"PATH": f"{prefix}/bin", "SLUICE_CLUSTER": f"{home}/cluster/cluster.json"}
    as_user = partial(run, cwd=home, env=environment, **user)
    as_user("sluice", "up", "--dir", "cluster", "--nodes", 3, "--memory", "128MiB", "--flash", 0)
    try:
        as_user("./produce_fortran")
        assert as_user(f"./{consumer}") == HANDOFF_OUTPUT
    finally:
        as_user("sluice", "down", "--dir", "cluster", "--discard")


def assert_converts(prefix: Path, home: Path) -> None:
    """`sluice convert` finds the host's netCDF, and that works beside the bundled libraries."""
    environment = {"PATH": f"{prefix}/bin", "SLUICE_CLUSTER": f"{home}/other/cluster.json"}
    plainly = partial(run, cwd=home, env=environment)
    plainly("sluice", "up", "--dir", "other", "--nodes", 3, "--memory", "128MiB", "--flash", 0)
    try:
        plainly("sluice", "subscribe", "bytes", "archive")
        plainly("sluice", "declare", "bytes", 0, "--bytes=3", "--participants=1", "--consumers=0")
        plainly("sluice", "put", "bytes", 0, "-", "--participant=0", "--offset=0", input="abc")
        plainly("sluice", "close", "bytes")
        plainly("sluice", "archive", "bytes", "--to", "saved")
    finally:
        plainly("sluice", "down", "--dir", "other", "--discard")
    plainly("sluice", "convert", "saved", "--to", "saved.nc")
    assert "97, 98, 99" in run("ncdump", home / "saved.nc")


def package(generator: str, pattern: str, home: Path) -> Path:
    run("cpack", "-G", generator, "-B", home, cwd=BUILD)
    (file,) = home.glob(pattern)
    return file


def test_an_installed_tree_serves_a_cmake_project(prefix: Path, home: Path) -> None:
    copy = shutil.copytree(prefix, home / "prefix", symlinks=True)
    run("cmake", "-S", examples_of(copy), "-B", home, f"-DCMAKE_PREFIX_PATH={copy}")
    run("cmake", "--build", home, "--parallel", 2)
    assert_hands_off(copy, home, "consume_cpp")


def test_the_manuals_check_of_an_installation_runs(prefix: Path, home: Path) -> None:
    shutil.copytree(prefix, home / "sluice", symlinks=True)
    manual = (ROOT / "docs/install.md").read_text()
    blocks = re.findall(r"^```sh\n(.*?)^```", manual, re.MULTILINE | re.DOTALL)
    script = "trap 'sluice down --dir staging --discard' EXIT\n" + blocks[0] + blocks[-1]
    printed = run("sh", "-ec", script, cwd=home, env={"HOME": str(home), "PATH": os.defpath})
    assert printed.endswith(HANDOFF_OUTPUT)


def test_the_tarball_needs_only_the_c_and_cpp_runtimes(home: Path) -> None:
    run("tar", "-xf", package("TGZ", "*.tar.gz", home), "-C", home)
    (prefix,) = home.glob("sluice-*/")
    (extension,) = prefix.glob("lib/python/sluice/_native.*.so")
    for binary in (prefix / "bin/sluice", *prefix.glob("lib*/libsluice.so"), extension):
        libraries = re.findall(r"(\S+?)\.so\S* => (\S+)", run("ldd", binary))
        outside = {name for name, path in libraries if not path.startswith(str(prefix))}
        assert outside <= {"libc", "libm", "libgcc_s", "libstdc++"}
    assert (prefix / "share/doc/sluice/licenses/libisal2.txt").exists()
    assert (prefix / "share/doc/sluice/docs/slurm.md").exists()
    assert (prefix / "share/doc/sluice/examples/slurm/job.sh").exists()
    build_with_pkg_config(prefix, home)
    assert_hands_off(prefix, home, "consume_cpp")
    consumer = examples_of(prefix) / "consume.py"
    (home / "consume_py").write_text(
        f"#!/bin/sh\nPYTHONPATH={prefix}/lib/python exec {sys.executable} -B {consumer}"
    )
    (home / "consume_py").chmod(0o755)
    assert_hands_off(prefix, home, "consume_py")
    assert_converts(prefix, home)


def test_the_deb_depends_on_debians_libraries(home: Path) -> None:
    deb = package("DEB", "*.deb", home)
    assert "libisal2" in run("dpkg-deb", "--field", deb, "Depends")
    assert "libnetcdf" in run("dpkg-deb", "--field", deb, "Recommends")
    run("dpkg-deb", "--extract", deb, home / "root")
    assert not list(home.glob("root/**/libisal*.so*"))
    build_with_pkg_config(home / "root/usr", home)
    assert_hands_off(home / "root/usr", home, "consume_c")
    assert_converts(home / "root/usr", home)


def offline_without_root() -> list[str]:
    """The start of a command line."""
    if os.geteuid() != 0:
        return ["unshare", "--net", "--map-current-user"]
    user = [f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
    return ["unshare", "--net", "setpriv", *user]


def copy_sources(source: Path) -> None:
    """Also copies libraft, which is all that a first build would download."""
    shutil.copytree(ROOT, source, ignore=shutil.ignore_patterns("build*", ".*"))
    if (ROOT / "build/deps/usr").exists():
        shutil.copytree(ROOT / "build/deps/usr", source / "build/deps/usr", symlinks=True)


def copy_objects(folder: Path) -> None:
    for part in ("sealed", "src", "apps", "bindings", "examples", "bench"):
        for file in (BUILD / part).rglob("*.c[px][px].o"):
            copy = folder / file.relative_to(BUILD)
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, copy)


def test_make_installs_into_a_private_prefix_offline(home: Path) -> None:
    confined = offline_without_root()
    if subprocess.run([*confined, "true"], check=False).returncode != 0:
        pytest.skip("this machine gives no network namespace")
    copy_sources(home / "source")
    copy_objects(home / "objects")
    launcher = home / "reuse-object"
    launcher.write_text(REUSE_OBJECT)
    launcher.chmod(0o755)
    if os.geteuid() == 0:
        run("chown", "-R", NOBODY, home)

    settings = [f"PREFIX={home}/prefix", f"CMAKE_FLAGS=-DCMAKE_CXX_COMPILER_LAUNCHER={launcher}"]
    environment = {"PATH": "/usr/local/bin:/usr/bin:/bin", "HOME": str(home)}
    run(*confined, "make", "install", *settings, cwd=home / "source", env=environment)
    shutil.rmtree(home / "source")
    build_with_pkg_config(home / "prefix", home)
    assert_hands_off(home / "prefix", home, "consume_c")
