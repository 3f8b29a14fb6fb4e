"""A program of a launch that opens the stream of its closed files finds all their records.

The last record lacks v. xarray's engine silently gives one record fewer, and the launch ends with
0. A reader waits for that step until its timeout. In 0.6.0 both got all. The manual says that such
a record is delivered when another process of the launch opens its file or stream.

Cause: only `EnterView` in format/entry.cpp calls `DeliverWithheldOf`. Sluice's own clients open a
stream without passing through the layer.

Rule: whatever opens a stream inside a launch first delivers what that launch withholds of it.
"""

import pytest

from lab import Lab, expect, open_bug
from lab.netcdf_models import launch

WRITES = """
import multiprocessing, sluice, xarray
def member(number):
    with tile(number) as file:
        write(file, 0, 1)
        write(file, 1, 2, NAMES)
with multiprocessing.Pool(2) as pool:
    pool.map(member, [0, 1], 1)
"""
READS = {
    "xarray": "print(xarray.open_dataset('ocean', engine='sluice')['u'].values[:, 0].tolist())",
    "reader": """
reader, found = sluice.connect().reader("ocean", "test", timeout=5), []
for _ in range(2):
    step = reader.next()
    found.append(float(np.ravel(step["u"][...])[0]))
    step.release()
print(found)
""",
}


@open_bug("dataset_lacks_a_withheld_record")
@pytest.mark.parametrize("reader", READS)
def test_dataset_lacks_a_withheld_record(lab: Lab, trigger: bool, reader: str) -> None:
    lab.up("--nodes", 3)
    names = f"NAMES = {'u' if trigger else 'uv'!r}"
    ended = launch(names + WRITES + READS[reader], rules="stream = ocean")
    expect(ended.text.strip() == "[1.0, 2.0]", f"exit code {ended.code}, and it finds {ended.text}")
