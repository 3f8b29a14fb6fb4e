"""If a Python stage changes an ADIOS2 step and puts it on, an ADIOS2 reader gets the old `Min` and
`Max`, and misses added arrays.

Trigger: a filter between two ADIOS2 programs does `fields = step.read()`, converts one field, adds
another, and puts them all with the step's own arrays. That carries along the two `adios2:` arrays.
Nothing fails.
Cause: `ReadHeader` in bindings/adios2/step_reader.cpp trusts any step's header, and never compares
it with the declaration.
"""

import sluice
from lab import Lab, expect, open_bug
from lab.adios import adios


@open_bug("relayed_adios2_step_keeps_old_header")
def test_relayed_adios2_step_keeps_old_header(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    adios("write kelvin; begin; put t 2 0 280 290; end; close")
    step = client.reader("kelvin", "adios2").next()
    arrays = [each for each in step.declaration.arrays if trigger or each.name == "t"]
    fields = step.read([each.name for each in arrays])
    fields["t"] -= 273
    fields["anomaly"] = fields["t"] - 12
    layout = sluice.Declaration(
        [*arrays, sluice.Array("anomaly", "float64", 2)], consumers={"adios2": 1}
    )
    with client.writer("celsius") as stage:
        stage.put(0, fields, layout)
    said = adios("read celsius; begin; get t; extremes t; has anomaly")
    expect(
        said == ["7 17", "7", "17", "1"],
        f"values, Min, Max and whether there is an anomaly: {said}",
    )
