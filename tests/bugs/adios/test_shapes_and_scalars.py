"""What an ADIOS2 reader is shown of a step's variables."""

from pathlib import Path

import numpy as np

import sluice
from lab import Lab, expect, open_bug, run
from lab.adios import AdiosProgram

SOURCE = Path(__file__).with_name("shrinking_array.cpp")


@open_bug("adios_late_shape_ignored")
def test_adios_late_shape_ignored(lab: Lab) -> None:
    """A shape that is set between the last `Put` and `EndStep` counts, as with BP5."""
    program = AdiosProgram(SOURCE)
    lab.up()
    run(*program.words(1, "write")).must()
    steps = run(*program.words(1, "read")).must().out.split()
    expect(steps == [b"1;2;3;4;", b"1;2;"], f"the reader got {steps}")


@open_bug("adios_unput_scalar_blocks_reader")
def test_adios_unput_scalar_blocks_reader(lab: Lab) -> None:
    """A scalar that a native writer left out does not stop a reader that never asks for it."""
    program = AdiosProgram(SOURCE)
    arrays = [sluice.Array("x", "float64", 2), sluice.Array("daily_mean", "float64")]
    with lab.up().connect().writer("s") as writer:
        writer.put(0, {"x": np.ones(2)}, sluice.Declaration(arrays, consumers={"adios2": 1}))
    reader = run(*program.words(1, "read"))
    expect(reader.code == 0 and reader.out.split() == [b"1;1;"], reader)
