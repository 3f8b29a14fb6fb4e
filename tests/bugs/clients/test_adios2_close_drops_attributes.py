"""An ADIOS2 output of only attributes is dropped by a `Close` that succeeds, if its IO has any
variable defined.

Trigger: a model writes its settings as attributes to a stream of their own (Open, DefineAttribute,
Close), through an IO in which its fields are defined too. BP5 makes one step with the attributes.
The plugin puts nothing.
Cause: `Close` in bindings/adios2/step_writer.cpp makes that step only if no rank has a variable.
"""

from pathlib import Path

from lab import Lab, Outcome, expect, open_bug, run
from lab.adios import ENVIRONMENT, PREFIX


def fussy_writer(lab: Lab, engine: str, case: str) -> Outcome:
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
    return run(program, engine, case, env=ENVIRONMENT)


@open_bug("adios2_close_drops_attributes")
def test_adios2_close_drops_attributes(lab: Lab, trigger: bool) -> None:
    lab.up()
    case = "unused-variable" if trigger else "plain"
    assert fussy_writer(lab, "BP5", case).must().text == "seed 42\nend\n"
    ended = fussy_writer(lab, "Plugin", case)
    expect(ended.text == "seed 42\nend\n", f"the reader said {ended.text!r} {ended.err[:200]}")
