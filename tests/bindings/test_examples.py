"""The examples run, give the right answers, and are what the manual shows."""

import os
import re
import runpy
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from harness import BUILD, EXAMPLES, HANDOFF_OUTPUT, run
from numpy.typing import NDArray
from PIL import Image

from support import ROOT, manual_blocks


@pytest.mark.parametrize(
    ("producer", "consumer"),
    [
        ("produce_c", ["consume_cpp"]),
        ("produce_cpp", ["consume_fortran"]),
        ("produce_fortran", ["consume_c"]),
        ("produce_fortran", [sys.executable, EXAMPLES / "handoff/consume.py"]),
    ],
)
@pytest.mark.usefixtures("cluster")
def test_languages_hand_off_to_each_other(producer: str, consumer: list[object]) -> None:
    run(producer)
    assert run(*consumer) == HANDOFF_OUTPUT


@pytest.mark.usefixtures("cluster")
def test_the_mesh_example_prints_what_the_manual_shows() -> None:
    ranks = 'mesh_cpp; mesh_c; mesh_fortran; "$PYTHON" "$1"'
    run("sluice", "run", "--", "sh", "-ec", ranks, "-", EXAMPLES / "mesh/model.py")
    manual = (ROOT / "docs/index-lists.md").read_text()
    (shown,) = re.findall(r"^```text\n(.*?)^```", manual, re.MULTILINE | re.DOTALL)
    assert run(sys.executable, EXAMPLES / "mesh/sections.py") == shown


@pytest.mark.usefixtures("cluster")
def test_a_pool_of_workers_outlasts_a_crash() -> None:
    printed = run(sys.executable, EXAMPLES / "workers/pool.py")
    assert printed == "workers that crashed: 1\nmeans: 0 1 2 3 4 5 6 7 8 9 10 11\n"


def test_the_ensemble_example_prints_what_the_manual_shows() -> None:
    manual = (ROOT / "docs/ensembles.md").read_text()
    shown = re.findall(r"^```text\n(.*?)^```", manual, re.MULTILINE | re.DOTALL)[0]
    assert shown in run("env", f"PYTHON={sys.executable}", EXAMPLES / "ensemble/run.sh")


def test_the_archive_example_prints_what_the_manual_shows() -> None:
    manual = (ROOT / "docs/archive.md").read_text()
    (shown,) = re.findall(r"^```text\n(.*?)^```", manual, re.MULTILINE | re.DOTALL)
    assert shown in run("env", f"PYTHON={sys.executable}", EXAMPLES / "archive/run.sh")


@pytest.mark.parametrize("language", ["c", "cpp", "fortran"])
@pytest.mark.usefixtures("cluster")
def test_a_grid_from_any_language_is_observed_in_all(language: str) -> None:
    run(f"publish_{language}")
    for watcher in ("watch_c", "watch_cpp", "watch_fortran"):
        assert run(watcher) == "Bay of Fundy: 5 15 30 of 6000\n"


@pytest.mark.usefixtures("cluster")
def test_the_command_observes_as_the_manual_shows() -> None:
    assert run("sh", "-ec", *manual_blocks("sh", "observers.md")) == "hello"


def test_the_readmes_hand_offs_run_as_written(tmp_path: Path) -> None:
    blocks = re.findall(r"^```sh\n(.*?)^```", (ROOT / "README.md").read_text(), re.M | re.S)
    (script,) = (block for block in blocks if "sluice up" in block)
    (tmp_path / "build").symlink_to(BUILD)
    (tmp_path / "examples").symlink_to(EXAMPLES)
    try:
        printed = run("sh", "-ec", script, env=os.environ | {"PATH": os.defpath, "PYTHONPATH": ""})
    finally:
        subprocess.run(["sluice", "down", "--dir", "my-cluster", "--discard"], check=False)
    assert printed.endswith(f"\nleft right\n{HANDOFF_OUTPUT}")


def steps_without_staging(folder: Path) -> NDArray[np.float64]:
    """Runs the model with output_to_files.f90, and joins its tiles: (step, field, y, x)."""
    run("mpiexec", "-n", 7, "tidewater_to_files", cwd=folder)
    steps = np.zeros((24, 4, 240, 360))
    for file in folder.glob("tile*.bin"):
        numbers = np.fromfile(file)
        j, i, rows, columns = numbers[:4].astype(int)
        fields = numbers[4:].reshape(24, -1)[:, 1:]
        steps[..., j : j + rows, i : i + columns] = fields.reshape(24, 4, rows, columns)
    return steps


def test_tidewater_matches_a_run_with_no_staging(tmp_path: Path) -> None:
    run(EXAMPLES / "tidewater/run.sh", tmp_path)
    staged = np.load(tmp_path / "tidewater.npz")

    tides = runpy.run_path(str(EXAMPLES / "tidewater/tides.py"))
    steps = steps_without_staging(tmp_path)
    sums = None
    for step in steps:
        sums = tides["add"](sums, dict(zip(tides["FIELDS"], step, strict=True)))
    expected = tides["summarize"](sums)
    assert set(staged) == set(expected)
    for name, values in expected.items():
        np.testing.assert_array_equal(staged[name], values, name)
    assert 2.9 < staged["range"].max() < 20, "the tide runs, and does not blow up"
    assert Image.open(tmp_path / "tidewater.png").size == (720, 480)


@pytest.mark.parametrize(
    "page", ["c.md", "cpp.md", "fortran.md", "index-lists.md", "attributes.md", "observers.md"]
)
def test_the_manual_quotes_tested_code(page: str) -> None:
    def unindented(text: str) -> str:
        return re.sub(r"^ +", "", text, flags=re.MULTILINE)

    folders = (EXAMPLES, ROOT / "tests/bindings/together")
    patterns = ("*.c", "*.cpp", "*.f90", "*.py")
    files = [file for top in folders for pattern in patterns for file in top.rglob(pattern)]
    tested = unindented("".join(file.read_text() for file in files))
    manual = (ROOT / "docs" / page).read_text()
    # The Python package's test_docs.py runs the Python of these two pages itself.
    quoted = "c|cpp|fortran" + ("" if page in {"attributes.md", "observers.md"} else "|python")
    blocks = re.findall(f"^```(?:{quoted})\n(.*?)^```", manual, re.MULTILINE | re.DOTALL)
    assert blocks
    for block in blocks:
        assert unindented(block) in tested


def test_the_table_of_scenarios_names_tests_that_exist() -> None:
    folders = (ROOT / "tests", ROOT / "bindings/python/tests")
    files = [file for top in folders for file in top.rglob("*") if file.suffix in {".cpp", ".py"}]
    code = "".join(file.read_text() for file in files)
    table = (ROOT / "tests/README.md").read_text().partition("## Users' scenarios")[2]
    cpp = re.findall(r"`([A-Z]\w+)\.(\w*)\*?`", table)
    wanted = [f"({suite}, {name}" for suite, name in cpp]
    wanted += [f"def {name}" for name in re.findall(r"`(test_\w+)\*?`", table)]
    assert wanted
    assert [name for name in wanted if name not in code] == []


def test_the_language_benchmark_runs() -> None:
    script = ROOT / "bench/languages/run.py"
    table = run(sys.executable, "-B", script, "--build", BUILD, "--quick", "--rounds", 1)
    for language in ("C++", "C", "Fortran", "Python", "command"):
        assert f"| packed | {language} |" in table


def test_the_benchmark_of_index_lists_runs() -> None:
    script = ROOT / "bench/meshes/time_lists.py"
    table = run(sys.executable, "-B", script, "--build", BUILD, "--case", "quick", "--rounds", 1)
    for language in ("cpp", "c", "fortran", "python"):
        assert f"| quick | {language} |" in table


@pytest.mark.usefixtures("cluster")
def test_the_mesh_examples_ranks_are_refused_without_a_name() -> None:
    with pytest.raises(AssertionError, match="`sluice run -- COMMAND`"):
        run("sh", "-ec", "mesh_cpp; mesh_c")
