"""If a model does not round to nearest, a float64 fill value of -999.9 that it puts into a float32
array is stored as data.

Trigger: a convertible float32 array with a fill such as -999.9, -99.99 or -9.99, and a program that
has called fesetround or ieee_set_rounding_mode, as in a test of its sensitivity to rounding. Land
is then the float32 beside the mark, so nothing masks it, and it enters every mean. 3 of 9 usual
marks fail when rounding up, and 2 when rounding down or to zero.
Cause: src/packing/conversion.cpp (AsWrittenInFloat64) finds the mark's float64 by std::from_chars,
which in GCC 12.2 divides in the caller's rounding mode:
https://gcc.gnu.org/bugzilla/show_bug.cgi?id=107468. The model's own -999.9 is then no mark.
"""

import ctypes

import numpy as np

import sluice
from lab import Lab, expect, open_bug

TO_NEAREST, UPWARD = 0, 0x800  # On x86.
LAND = -999.9


@open_bug("rounding_mode_turns_fill_value_into_data")
def test_rounding_mode_turns_fill_value_into_data(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    sst = sluice.Array("sst", "float32", 2, fill=LAND, convertible=True)
    layout = sluice.Declaration([sst], consumers={"g": 1})
    values = np.array([LAND, 20.0])

    set_rounding = ctypes.CDLL("libm.so.6").fesetround
    assert set_rounding(UPWARD if trigger else TO_NEAREST) == 0
    with cluster.connect().writer("s") as writer:
        writer.put(0, {"sst": values}, layout)
    set_rounding(TO_NEAREST)

    read = cluster.connect().reader("s", "g").open(0)["sst"]
    expect(read[0] == read.fill, f"land is {float(read[0])}, and the mean {read.statistics().mean}")
