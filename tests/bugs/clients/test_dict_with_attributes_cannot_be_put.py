"""A put takes any dict of arrays, also one whose items are its attributes."""

from typing import Any

from lab import Lab, declaration, expect, filled


class Fields(dict[str, Any]):
    def __getattr__(self, name: str) -> Any:
        return self[name]


def test_dict_with_attributes_cannot_be_put(lab: Lab, trigger: bool) -> None:
    writer = lab.up().connect().writer("s")
    try:
        writer.put(0, Fields(filled(8)) if trigger else filled(8), declaration(8))
    except KeyError as error:
        expect(False, f"the put raised {error!r}")
