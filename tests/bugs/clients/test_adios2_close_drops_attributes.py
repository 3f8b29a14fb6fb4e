"""ADIOS2 writers that close a stream without a step, or take turns without MPI."""

from pathlib import Path

import pytest

from lab import Lab, Outcome, expect, run, wait_until
from lab.adios import ENVIRONMENT, PREFIX, adios

SETTINGS = "attribute a set; write grid; put t 1 0 0; close; write s; close;"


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


@pytest.mark.parametrize("end", ["Close", "Exit"])
@pytest.mark.parametrize("then", ["", "append s; close"])
def test_attributes_alone_make_one_step(lab: Lab, end: str, then: str) -> None:
    lab.up()
    assert adios(f"@1 {SETTINGS} {then}", 2, EndOfStream=end) == []
    expect(adios("read s; all a; close") == ["set", "end"], "the attribute did not arrive once")


@pytest.mark.parametrize("end", ["Close", "Exit"])
@pytest.mark.parametrize("mode", ["append", "write"])
def test_a_first_output_takes_the_place_of_that_step(lab: Lab, end: str, mode: str) -> None:
    cluster = lab.up()
    assert adios(f"{SETTINGS} {mode} s; begin; put t 1 0 7; end; close", 2, EndOfStream=end) == []
    assert cluster.connect().observer("s").open(0)["t"][:].tolist() == [7]
    expect(adios("read s; all t; close") == ["7", "end"], "the output is not the only step")


def test_adios2_inherited_rank_discards_turn(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    inherited = {"PMIX_RANK": "0"} if trigger else {}
    helper = lab.spawn("/bin/sleep", 600, env=inherited | {"HELPER": "1"})
    wait_until(lambda: b"HELPER" in Path(f"/proc/{helper.pid}/environ").read_bytes(), "the helper")
    launched = inherited | {"SLURM_TASK_PID": str(helper.pid)}
    fussy_writer(lab, "Plugin", "turn", **launched, PMI_RANK="0").must()
    fussy_writer(lab, "Plugin", "turn", **launched, PMI_RANK="1")
    expect(cluster.connect().observer("s").open(0).attempt == 0, "rank 0's output was discarded")
