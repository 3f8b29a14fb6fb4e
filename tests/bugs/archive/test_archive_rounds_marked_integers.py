"""Integers beyond 2^53 stay exact in xarray, though the model has declared a mark for them."""

from typing import Any

import numpy as np
import pytest
from following import reducing

import sluice
from lab import Lab, expect
from lab.archives import archive, opened, put_and_archive

LARGE = 2**60 + 1
MARKS: list[dict[str, Any]] = [{"attrs": {"_FillValue": np.int64(-9)}}, {"fill": -9}]


@pytest.mark.parametrize("marked", MARKS, ids=["attribute", "fill"])
@pytest.mark.parametrize("options", [[], reducing(1)], ids=["steps", "all"])
def test_archive_rounds_marked_integers(
    lab: Lab, options: list[object], marked: dict[str, Any]
) -> None:
    """A chunk has four steps, so two have no file when the first large values come."""
    cluster = lab.up("--nodes", 3, "--memory", "128MiB")
    length, history = 2**20, "s-----------b-------"
    rows = {"s": np.arange(length), "b": LARGE + np.arange(length), "-": np.full(length, -9)}
    ids, other = sluice.Array("id", "int64", length, **marked), sluice.Array("x", "float32")
    name = "id_max" if options else "id"
    for steps in range(12), range(12, 13), range(13, 20):
        with cluster.connect().writer("s") as model:
            for step in steps:
                arrays = [other] if history[step] == "-" else [other, ids]
                values: dict[str, Any] = {"x": np.float32(0), "id": rows[history[step]]}
                layout = sluice.Declaration(arrays, consumers={"archive": 1})
                model.put(step, {each.name: values[each.name] for each in arrays}, layout)
        assert ("sluice_missing_value" in archive(cluster, *options).must().text) <= (12 in steps)
        if 0 in steps:
            assert opened()[name][1:].isnull().all()
    got = opened()[name]
    expect(got.dtype == "int64" and got.attrs["sluice_missing_value"] == -9, got)
    for step, letter in enumerate(history):
        np.testing.assert_array_equal(got[step], rows[letter])
    assert len([*(lab.folder / "out" / name).glob("[0-9]*")]) % 5 == 0


def test_only_large_values_hide_a_mark(lab: Lab) -> None:
    netcdf_fill = np.int64(-9223372036854775806)
    values = {"cell": LARGE + np.arange(2), "count": np.array([1, netcdf_fill])}
    attrs = {"_FillValue": netcdf_fill}
    arrays = [sluice.Array(name, "int64", 2, dims="cell", attrs=attrs) for name in values]
    store = put_and_archive(lab.up("--nodes", 3), [(arrays, values)] * 2)
    assert store is not None
    expect(store.cell.values.tolist() == [LARGE, LARGE + 1], store.cell)
    np.testing.assert_array_equal(store["count"], [[1, np.nan]] * 2)
