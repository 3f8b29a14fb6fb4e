"""An ADIOS2 model's second launch without `FirstStep` removes no archived step."""

from typing import Any

from lab import Lab, expect
from lab.adios import adios
from lab.archives import archive, opened


def test_adios2_restart_empties_the_archive(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    steps = "; ".join(f"begin; put a 1 0 {hour}; end" for hour in range(3))
    assert adios(f"write s; {steps}; close", Group="archive") == []
    archive(cluster).must()

    first: dict[str, Any] = {} if trigger else {"FirstStep": 3}
    adios("write s; begin; put a 1 0 3; end; close", Group="archive", **first)
    code = archive(cluster).code
    hours = opened().a.values[:, 0].tolist()
    expect(hours[:3] == [0, 1, 2], f"it exits with {code}, and has only the hours {hours}")
