"""Python keeps the value of an attribute or a fill, or refuses it."""

import enum
from typing import Any

import numpy as np

import sluice
from lab import Lab, expect


class Calendar(str, enum.Enum):
    NO_LEAP = "noleap"


def delivered(lab: Lab, fill: Any = None, **attrs: object) -> sluice.Step | None:
    """A step of one hole, as its reader sees it. None if the declaration is refused."""
    try:
        array = sluice.Array("a", "int64", 1, fill=fill)
        declared = sluice.Declaration([array], consumers={"g": 1}, attrs=attrs)
    except sluice.errors.InvalidArgumentError:
        return None
    client = lab.up().connect()
    with client.writer("s") as writer:
        writer.put(0, {}, declared)
    return client.reader("s", "g").next()


def test_python_metadata_altered_text(lab: Lab) -> None:
    """A subclass of `str` arrives as the text that it equals."""
    if step := delivered(lab, calendar=Calendar.NO_LEAP):
        expect(step.attrs["calendar"] == "noleap", step.attrs)


def test_python_metadata_altered_list(lab: Lab) -> None:
    """NumPy's integers are not rounded to fit in a list with others."""
    seed = 2**60 + 1
    if step := delivered(lab, seeds=[np.uint64(seed), 3]):
        expect(int(step.attrs["seeds"][0]) == seed, step.attrs)


def test_python_metadata_altered_fill(lab: Lab) -> None:
    """A fill value just past the type's range does not wrap around."""
    if step := delivered(lab, fill=np.uint64(2**63)):
        expect(int(step["a"][0]) == 2**63, f"the fill value became {step['a'][0]}")
