"""The installed Fortran module, under several compilers."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from harness import BUILD, EXAMPLES, HANDOFF_OUTPUT, pkg_config, run

import sluice
from support import ROOT

SOURCES = Path(__file__).parent / "fortran"
NEWEST_GFORTRAN = ROOT / "build/deps/gfortran/bin/gfortran"
COMPILERS = {
    "gfortran": ["gfortran", "-O2", "-std=f2018", "-Wall", "-Werror"],
    "gfortran-checked": [
        "gfortran",
        "-fcheck=bounds,pointer,mem",
        "-ffpe-trap=invalid,zero,overflow",
    ],
    # It brings a C library of its own, which is older than the one that Sluice was linked with.
    "gfortran-newest": [str(NEWEST_GFORTRAN), "-O2", "-Wl,--allow-shlib-undefined"],
    "flang": ["flang-22", "-O2"],
}
# What old models are built with. Only the module gets these, since the tests are modern Fortran.
OLD_FLAGS = {
    "gfortran-old": [
        *("-std=legacy", "-cpp", "-fdec", "-ffree-line-length-none", "-fallow-argument-mismatch"),
        *("-fno-realloc-lhs", "-fno-automatic", "-fno-range-check", "-fconvert=big-endian"),
        *("-finit-real=snan", "-finit-integer=-99", "-fcheck=bounds"),
    ],
    "gfortran-fast": ["-Ofast", "-funroll-loops", "-fstack-arrays", "-fopenmp"],
    "flang-old": ["-fno-realloc-lhs", "-fno-automatic", "-fconvert=big-endian", "-cpp"],
}
# These change how types are laid out or symbols named, so every file gets them.
COMPILERS |= {
    "gfortran-old": ["gfortran", "-O1", "-fpack-derived", "-fsecond-underscore"],
    "gfortran-fast": ["gfortran"],
    "flang-old": ["flang-22"],
}

Build = Callable[[Path], Path]


@pytest.fixture(scope="module", params=COMPILERS)
def build(
    request: pytest.FixtureRequest, prefix: Path, tmp_path_factory: pytest.TempPathFactory
) -> Build:
    """Compiles a source file, and returns the program."""
    folder = tmp_path_factory.mktemp("fortran")
    compiler = COMPILERS[request.param]
    if request.param == "gfortran-newest" and not NEWEST_GFORTRAN.exists():
        pytest.skip("scripts/set-up.sh has not installed the newest gfortran")
    module = pkg_config(prefix, "--variable=fortran_source")
    run(*compiler, *OLD_FLAGS.get(request.param, []), "-c", *module, cwd=folder)
    run(*compiler, "-c", SOURCES / "checks.f90", cwd=folder)
    libraries = ["sluice.o", "checks.o", *pkg_config(prefix, "--libs")]

    def build_program(source: Path) -> Path:
        run(*compiler, source, *libraries, "-o", source.stem, cwd=folder)
        return folder / source.stem

    return build_program


@pytest.mark.parametrize(
    "program",
    [
        "arrays",
        "lists",
        "mistakes",
        "described",
        "handed_over",
        "subscribed",
        "workers",
        "precision",
        "thin",
        "texts",
        "buffered",
        "drafts",
        "null_lists",
    ],
)
@pytest.mark.usefixtures("cluster")
def test_the_programs_own_checks_hold(build: Build, program: str) -> None:
    assert run(build(SOURCES / f"{program}.f90")) == ""


@pytest.mark.parametrize("build", ["gfortran"], indirect=True)
@pytest.mark.parametrize("cluster", [{"nodes": 10, "memory": "700MiB"}], indirect=True)
@pytest.mark.usefixtures("cluster")
def test_sizes_past_32_bits(build: Build) -> None:
    assert run(build(SOURCES / "sizes.f90")) == ""


@pytest.mark.usefixtures("cluster")
def test_python_reads_across_fortran_tiles(build: Build) -> None:
    tile = build(SOURCES / "tile.f90")
    for rank in range(4):
        run(BUILD / "bin/sluice", "run", "--name", "tiles", "--", tile, rank)

    k, j, i = np.indices((3, 10, 12)) + 1
    expected = 10000 * k + 100 * j + i
    for rank, box in enumerate([np.s_[:, 3:7, :], np.s_[1:2, :, 4:9], np.s_[1:, 4:6, 5:7]]):
        with sluice.connect().reader("ocean", "analysis", rank).next() as step:
            t = step["t"]
            assert (t.dtype.name, t.shape) == ("float32", (3, 10, 12))
            assert (t.dims, t.units) == (("z", "y", "x"), "K")
            np.testing.assert_array_equal(t[box], expected[box])
            step.release()


@pytest.mark.usefixtures("cluster")
def test_it_works_with_promoted_default_kinds(prefix: Path) -> None:
    promotion = ["-fdefault-integer-8", "-fdefault-real-8", "-fdefault-double-8"]
    module, libs = pkg_config(prefix, "--variable=fortran_source"), pkg_config(prefix, "--libs")
    run("gfortran", *promotion, *module, EXAMPLES / "handoff/produce.f90", *libs, "-o", "produce")
    run("./produce")
    assert run("consume_c") == HANDOFF_OUTPUT


@pytest.mark.parametrize("values", ["2*kept", "without_target", "kept([2, 1])"])
def test_a_piece_whose_memory_could_vanish_does_not_compile(
    build: Build, tmp_path: Path, values: str
) -> None:
    def program(argument: str) -> Path:
        source = tmp_path / "piece.f90"
        source.write_text(
            "use sluice\nreal, target :: kept(2)\nreal :: without_target(2)\n"
            "type(sluice_piece) :: piece\nwithout_target = 1\nkept = without_target\n"
            f"piece = sluice_piece('a', {argument})\nend\n"
        )
        return source

    build(program("kept"))
    with pytest.raises(AssertionError, match=r"piece\.f90:7"):
        build(program(values))


def test_fortran_assumed_texts_dropped(build: Build, tmp_path: Path) -> None:
    """Texts of assumed size are refused, by the compiler or by the call."""

    def program(argument: str) -> Path:
        source = tmp_path / "texts.f90"
        source.write_text(
            "use sluice\ntype(sluice_declaration) :: layout\ntype(sluice_status) :: status\n"
            "call layout%create(1, status)\ncall describe(['lon', 'lat'])\n"
            "print '(l1)', status%code == sluice_invalid_argument\ncontains\n"
            "subroutine describe(names)\ncharacter(3), intent(in) :: names(*)\n"
            f"call layout%set_attribute('a', {argument}, status)\nend subroutine\nend\n"
        )
        return source

    assert run(build(program("names(:2)"))) == "F\n"
    try:
        said = run(build(program("names")))
    except AssertionError as refusal:
        said = str(refusal)
    assert said == "T\n" or "texts.f90:10:" in said
