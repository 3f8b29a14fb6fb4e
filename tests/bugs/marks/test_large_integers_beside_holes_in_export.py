"""xarray shows an export's integers beyond 2^53 exactly, also beside holes and marks."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sluice
from lab import Cluster, Lab, expect
from lab.archives import opened


def exported(cluster: Cluster, array: sluice.Array, values: list[int]) -> Any:
    """The values are the array's first. An import must bring back just those."""
    with cluster.connect().writer("s") as model:
        model.put(
            0, {"id": np.array(values, array.dtype)}, sluice.Declaration([array], expected_bytes=64)
        )
    for _ in range(2):
        cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("import", "--from", "saved", "--restore").must()
    step = cluster.connect().observer("s").open(0)
    assert step["id"][: len(values)].tolist() == values
    assert bool(step["id"].holes()) == (len(values) < array.shape[0])
    return opened("saved/s/0", consolidated=False)["id"]


@pytest.mark.parametrize("length", [4, 9_000_000], ids=["one_chunk", "empty_chunks"])
@pytest.mark.parametrize(("dtype", "large"), [("int64", -(2**60)), ("uint64", 2**63)])
def test_large_integers_beside_holes_in_export(
    lab: Lab, trigger: bool, dtype: str, large: int, length: int
) -> None:
    ids = [1, 2, large + 1 if trigger else 3]
    stored = exported(lab.up("--nodes", 3), sluice.Array("id", dtype, length), ids)
    expect(stored.values[:3].tolist() == ids, f"it shows {stored.values}")
    holes = stored.values[3:]
    assert (holes == stored.attrs["sluice_missing_value"] if trigger else np.isnan(holes)).all()


def test_large_integers_beside_their_own_marks_in_export(lab: Lab) -> None:
    ids = [2**60 + 1, -1, -2]
    array = sluice.Array("id", "int64", 3, attrs={"_FillValue": -1, "missing_value": -2})
    stored = exported(lab.up("--nodes", 3), array, ids)
    expect(stored.values.tolist() == ids, f"it shows {stored.values}")
    assert stored.attrs["sluice_missing_value"] == [-1, -2]


def test_large_mark_alone_is_still_masked_in_export(lab: Lab) -> None:
    array = sluice.Array("id", "int64", 3, attrs={"_FillValue": -(2**63) + 2})
    stored = exported(lab.up("--nodes", 3), array, [7, -(2**63) + 2])
    expect(stored.isnull().values.tolist() == [False, True, True], f"it shows {stored.values}")


def test_nanoseconds_beside_holes_in_export(lab: Lab) -> None:
    array = sluice.Array("id", "int64", 2, units="nanoseconds since 1970-01-01")
    stored = exported(lab.up("--nodes", 3), array, [2**60 + 1])
    expect(stored.values[0] == np.datetime64(2**60 + 1, "ns"), f"it shows {stored.values}")
    assert np.isnat(stored.values[1])


@pytest.mark.parametrize(
    ("dtype", "attrs", "ids"),
    [
        ("uint64", {"_Unsigned": "false"}, [1, 2**60 + 1, -1]),
        ("uint64", {"_Unsigned": "false"}, [1, -(2**60) - 1, -1]),
        ("int64", {"_Unsigned": "true"}, [1, 2**60 + 1, 2]),
        ("int64", {"missing_value": np.arange(1000, 1300)}, [1, 2**60 + 1, -1]),
    ],
    ids=["signed", "negative", "unsigned", "many_marks"],
)
def test_large_integers_that_statistics_do_not_show(
    lab: Lab, dtype: str, attrs: dict[str, Any], ids: list[int]
) -> None:
    array = sluice.Array("id", dtype, 4, attrs=attrs)
    stored = exported(lab.up("--nodes", 3), array, np.array(ids).astype(dtype).tolist())
    expect(stored.values[:3].tolist() == ids, f"it shows {stored.values}")


def test_small_integers_with_another_sign_are_still_masked(lab: Lab) -> None:
    array = sluice.Array("id", "uint64", 4, attrs={"_Unsigned": "false"}, fill=2**63)
    stored = exported(lab.up("--nodes", 3), array, [1, 2**64 - 1])
    expect(stored.fillna(0).values.tolist() == [1, -1, 0, 0], f"it shows {stored.values}")


def test_large_integers_among_vast_holes_are_not_shown(lab: Lab) -> None:
    """Zarr can describe them only in ways that xarray misreads."""
    cluster = lab.up("--nodes", 3)
    values = {"id": np.array([2**60 + 1]), "small": np.array([7])}
    arrays = [sluice.Array(name, "int64", 2**40) for name in values]
    with cluster.connect().writer("s") as model:
        model.put(0, values, sluice.Declaration(arrays, expected_bytes=64))
    for _ in range(2):
        said = cluster.sluice("export", "--to", "saved").must().text
        described = [file.parent.name for file in Path("saved/s/0").glob("*/.zarray")]
        expect(described == ["small"], f"Zarr sees {described}")
        assert "do not see array 'id' of stream 's' step 0: it is nearly all holes" in said

    later = lab.up("--nodes", 3, name="later")
    later.sluice("import", "--from", "saved").must()
    assert later.connect().observer("s").open(0)["id"][:1].tolist() == [2**60 + 1]
