"""ADIOS2 writers that close a stream without a step, or take turns without MPI."""

from functools import partial
from pathlib import Path

import pytest

from lab import Lab, Outcome, expect, run
from lab.adios import ENVIRONMENT, PREFIX, adios, throws


def fussy_writer(lab: Lab, engine: str, case: str, **variables: str) -> Outcome:
    program, libraries = lab.folder / "fussy_writer", (PREFIX / "lib").resolve()
    if not program.exists():
        link = (f"-L{libraries}", "-ladios2_cxx", f"-Wl,-rpath,{libraries},--allow-shlib-undefined")
        run(
            "c++",
            "-std=c++17",
            Path(__file__).with_name("fussy_writer.cpp"),
            f"-I{PREFIX}/include",
            "-o",
            program,
            *link,
        ).must()
    return run(program, engine, case, env=ENVIRONMENT | variables)


def test_adios2_close_drops_attributes(lab: Lab, trigger: bool) -> None:
    lab.up()
    case = "unused-variable" if trigger else "plain"
    assert fussy_writer(lab, "BP5", case).must().text == "seed 42\nend\n"
    ended = fussy_writer(lab, "Plugin", case)
    expect(ended.text == "seed 42\nend\n", f"the reader said {ended.text!r} {ended.err[:200]}")


def without_a_step(attributes: str) -> str:
    return f"write grid; put t 1 0 0; close; {attributes}; write s; close"


def read(calls: str, ranks: int = 1) -> list[str]:
    """A reader of an ended stream that has no step first waits that long for another run."""
    return adios(f"read s; {calls}; close", ranks, OpenTimeoutSecs=5)


def test_attributes_without_a_step_are_read_as_from_a_file(lab: Lab) -> None:
    lab.up()
    model = without_a_step("attribute a first; @2 attribute a last")
    analysis = "between; begin; between; has t; end; between; begin"
    assert adios(model, 3, "BP5") == []
    assert adios(model, 3) == []
    for calls in analysis, "all a":
        assert read(calls, 2) == adios(f"read s; {calls}; close", 2, "BP5")


def test_attributes_without_a_step_last_until_the_next_run(lab: Lab) -> None:
    cluster = lab.up()
    assert adios(without_a_step("attribute a old")) == []
    cluster.sluice("export", "--to", "saved").must()
    lab.up().sluice("import", "--from", "saved").must()
    assert read("all a") == ["old", "end"]
    assert adios("write s; close") == []
    assert read("all a") == ["end"]


def test_attributes_that_were_not_kept_are_reported(lab: Lab) -> None:
    lab.up()
    assert adios(without_a_step(f"attribute a {'x' * 70_000}")) == []
    assert throws(read("all a"), "no room to keep them")


@pytest.mark.parametrize("name", ["", "job"])
def test_adios2_turn_is_discarded_under_intel_mpi(lab: Lab, trigger: bool, name: str) -> None:
    """Ranks with a serial ADIOS2 take turns. All of a host's inherit its helper's variables."""
    cluster = lab.up()
    launched = {"PMIX_NAMESPACE": "slurm.pmix.7.0", "PMIX_RANK": "0"} if trigger else {}
    turn = partial(fussy_writer, lab, "Plugin", "turn", **launched, SLUICE_RUN=name)
    turn(PMI_RANK="0").must()
    second = turn(PMI_RANK="1")
    expect(cluster.connect().observer("s").open(0).attempt == 0, "rank 0's output was discarded")
    assert cluster.steps() == ([0, 1] if name else [0])
    assert name or "sluice run -- COMMAND" in second.err

    fussy_writer(lab, "Plugin", "turn", SLUICE_RUN="restart").must()
    assert cluster.steps() == [0]
    assert cluster.connect().observer("s").open(0).attempt == 1
