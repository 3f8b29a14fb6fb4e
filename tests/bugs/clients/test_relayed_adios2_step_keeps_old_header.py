"""An ADIOS2 reader sees what a Python stage has made of a step, in spite of its old header."""

import sluice
from lab import Lab, expect
from lab.adios import adios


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
