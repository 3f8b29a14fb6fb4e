"""ADIOS2 writers that close a stream without a step, or take turns without MPI."""

from pathlib import Path

from lab import Lab, Outcome, expect, open_bug, run, wait_until
from lab.adios import ENVIRONMENT, PREFIX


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


@open_bug("adios2_close_drops_attributes")
def test_adios2_close_drops_attributes(lab: Lab, trigger: bool) -> None:
    lab.up()
    case = "unused-variable" if trigger else "plain"
    assert fussy_writer(lab, "BP5", case).must().text == "seed 42\nend\n"
    ended = fussy_writer(lab, "Plugin", case)
    expect(ended.text == "seed 42\nend\n", f"the reader said {ended.text!r} {ended.err[:200]}")


def test_adios2_inherited_rank_discards_turn(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    inherited = {"PMIX_RANK": "0"} if trigger else {}
    helper = lab.spawn("/bin/sleep", 600, env=inherited | {"HELPER": "1"})
    wait_until(lambda: b"HELPER" in Path(f"/proc/{helper.pid}/environ").read_bytes(), "the helper")
    launched = inherited | {"SLURM_TASK_PID": str(helper.pid)}
    fussy_writer(lab, "Plugin", "turn", **launched, PMI_RANK="0").must()
    fussy_writer(lab, "Plugin", "turn", **launched, PMI_RANK="1")
    expect(cluster.connect().observer("s").open(0).attempt == 0, "rank 0's output was discarded")
