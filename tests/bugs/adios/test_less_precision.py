"""The engine's parameters for less precision."""

from typing import Any

import pytest

from lab import Lab, declaration, expect, filled
from lab.adios import adios, throws


def test_keep_bits_rounds_arrays_and_their_extremes(lab: Lab) -> None:
    lab.up()
    puts = "mark a/_FillValue -999; put a 2 0 -999 19.5; put b 1 0 1.1; put c 1 0 1.1; value v 1.1"
    assert adios(f"write s; begin; {puts}; end; close", KeepBits="3, b:1, c : 0") == []
    gets = "get a; extremes a; get b; get c; get v"
    said = adios(f"read s; begin; {gets}; end; close")
    assert said == ["-999 20", "-999", "20", "1", "1.1", "1.1"]
    assert throws(adios("write other", KeepBits="a=12"), "KeepBits")


def test_doubles_that_are_stored_as_float32_are_still_read_as_doubles(lab: Lab) -> None:
    client = lab.up().connect()
    puts = "put a 2 0 3.4028235e38 19.5; put b 1 0 1e300"
    assert adios(f"write s; begin; {puts}; end; close", Float32="a", KeepBits="a:3") == []
    step = client.observer("s").next()
    assert (step["a"].dtype.name, step["b"].dtype.name) == ("float32", "float64")
    said = adios("read s; begin; get a; extremes a; get b; end; close")
    assert said == ["3.40282e+38 20", "20", "3.40282e+38", "1e+300"]
    assert throws(adios("write t; begin; put a 1 0 1e300; end", Float32="a"), "too large")


@pytest.mark.parametrize("name", ["_FillValue", "missing_value"])
@pytest.mark.parametrize(
    "parameters", [{"KeepBits": 3}, {"Float32": "a"}, {"KeepBits": 3, "StatsLevel": 0}], ids=str
)
def test_adios2_late_mark_is_rounded(lab: Lab, name: str, parameters: dict[str, Any]) -> None:
    """Every rank hears of it, also if the variable is not in the step that brings the mark."""
    cluster = lab.up()
    first = "begin; @0 put a 2 0 -999.9; @1 put a 2 1 19.5; end"
    second = f"@1 mark a/{name} -999.9; begin; value v 1; try end"
    said = adios(f"write s; {first}; {second}", 2, **parameters)
    expect([f"'a' gets its {name} only now" in line for line in said] == [True, True], said)
    assert cluster.steps() == [0]


@pytest.mark.parametrize(("earlier", "mark"), [(1, "-999"), (-1024, "-1024"), (1, "nan")])
def test_a_late_mark_that_was_not_rounded_is_taken(lab: Lab, earlier: int, mark: str) -> None:
    lab.up()
    steps = f"begin; put a 2 0 {earlier} 2; end; mark a/_FillValue {mark}; begin; put a 1 0 2; end"
    assert adios(f"write s; trap; {steps}; close", KeepBits=3) == []
    assert adios("read s; all a") == [f"{earlier} 2", "2", "end"]


def test_adios2_mark_after_restart_is_rounded(lab: Lab, trigger: bool) -> None:
    """The model defines its mark only once it has been restarted."""
    lab.up()
    mark, output = "mark a/_FillValue -999;", "append s; begin; put a 1 0 -999; end; close"
    assert adios(f"{'' if trigger else mark} {output}", KeepBits=3, FirstStep=0) == []
    wrote = adios(f"{mark} {output}", KeepBits=3, FirstStep=1)
    said = adios("read s; all a")
    expect(throws(wrote, "only now") or said == ["-999", "-999", "end"], said)


@pytest.mark.parametrize("parameters", [{"KeepBits": 3}, {}], ids=str)
def test_a_restart_from_before_the_rounded_mark_is_taken(
    lab: Lab, parameters: dict[str, Any]
) -> None:
    """The stream remembers the steps that have been read, and each rank hears of them."""
    lab.up()
    steps = "begin; @0 put a 1 0 2; end; begin; @1 put a 1 0 -999; end"
    assert adios(f"write s; {steps}; close", 2, KeepBits=3) == []
    assert adios("read s; all a") == ["2", "-1024", "end"]
    marked = "mark a/_FillValue -999; append s; begin; @0 put a 1 0 -999; try end; close"
    said = adios(marked, 2, FirstStep=2, **parameters)
    expect(["steps from 1 on" in line for line in said] == [True, True], said)
    for first in 1, 2:
        expect(adios(marked, 2, FirstStep=first, **parameters) == [], f"refused at {first}")


def test_late_mark_among_many_variables_is_rounded(lab: Lab) -> None:
    """Their ranges grow at each step, which is more than the stream's record has room for."""
    lab.up()
    names = [f"v{each}" for each in range(400)]
    marks = "".join(f"mark {name}/missing_value 7777;" for name in names)
    steps = "".join(
        "begin;" + "".join(f"put {name} 1 0 {value};" for name in names) + "end;"
        for value in (1, 2, 4, 8, 16, 32, -999)
    )
    assert adios(f"{marks} write s; {steps} close", KeepBits=3) == []
    output = "append s; begin; put v0 1 0 -999; end; close"
    wrote = adios(f"{marks} mark v0/_FillValue -999; {output}", KeepBits=3, FirstStep=7)
    expect(throws(wrote, "only now"), wrote)


def test_late_mark_among_thousands_of_variables_is_rounded(lab: Lab) -> None:
    """Even their names are more than the stream's record has room for."""
    lab.up()
    names = [f"tracer_concentration_in_sea_water_{each}" for each in range(1200)]

    def step(number: int, put: list[str], marked: list[str]) -> list[str]:
        marks = "".join(f"mark {name}/_FillValue -999;" for name in marked)
        puts = "".join(f"put {name} 1 0 -999;" for name in put)
        return adios(f"{marks} append s; begin; {puts} end; close", KeepBits=3, FirstStep=number)

    assert step(0, names, names[:2]) == []
    assert step(1, [*names[:9], "new"], [*names[:2], "new"]) == []
    for late in names[5], names[-1]:
        wrote = step(2, names[:1], [names[0], late])
        expect(throws(wrote, f"'{late}' gets its _FillValue only now"), wrote)


def test_late_mark_among_thousands_of_marks_is_rounded(lab: Lab) -> None:
    """No two variables are alike, so the stream's record has no room for them."""
    lab.up()
    marks = "".join(f"mark v{n}/missing_value {7000 + n};" for n in range(2000))
    puts = "".join(f"put v{n} 1 0 -999;" for n in range(2000))
    assert adios(f"{marks} write s; begin; {puts} end; close", KeepBits=3) == []
    output = "append s; begin; put v0 1 0 -999; end; close"
    assert adios(f"{marks} {output}", KeepBits=3, FirstStep=1) == []
    wrote = adios(f"{marks} mark v9/_FillValue -999; {output}", KeepBits=3, FirstStep=2)
    expect(throws(wrote, "steps from 0 on may hold -999 rounded"), wrote)


def test_late_mark_in_a_full_ledger_is_rounded(lab: Lab) -> None:
    """Other streams have taken the room for notes. Marks that cannot be late are still taken."""
    client = lab.up("--nodes", 3).connect()
    for member in range(400):
        client.writer(f"{member:0200}").put(0, filled(8), declaration(8))

    def step(number: int, marks: str, puts: str = "put a 1 0 5") -> list[str]:
        output = f"mark a/_FillValue -999; {marks}; append s; begin; @0 {puts}; try end; close"
        return adios(output, 2, KeepBits=3, FirstStep=number)

    assert step(0, "", "put a 1 0 -999") == []
    assert step(1, "", "put b 1 0 5") == []
    assert step(2, "mark b/missing_value 1e20; mark c/_FillValue -999", "put b 1 0 -999") == []
    assert step(3, "mark b/missing_value 1e20; mark c/_FillValue -999") == []
    late = "mark b/_FillValue -999"
    said = step(4, late)
    expect(["had no room" in line for line in said] == [True, True], said)
    assert step(0, late, "put b 1 0 -999") == []


def test_late_mark_after_many_roundings_is_rounded(lab: Lab) -> None:
    """The stream keeps only each variable's last six."""
    lab.up()
    for number in range(7):
        output = f"append s; begin; put a 1 0 {2 if number else -999}; end; close"
        assert adios(output, KeepBits=3 + number, FirstStep=number) == []
    wrote = adios(f"mark a/_FillValue -999; {output}", FirstStep=7)
    expect(throws(wrote, "steps from 0 on may hold -999 rounded"), wrote)
