"""Values next to marks, and means that nothing marks."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.adios import adios
from lab.archives import put_and_archive
from lab.models import put_stream


def test_value_moves_onto_neighbouring_mark(lab: Lab, trigger: bool) -> None:
    mark = np.float32(100)
    marks = np.array([mark, np.nextafter(mark, np.float32(200)) if trigger else 200], "float32")
    array = sluice.Array("a", "float32", 1, convertible=True, attrs={"missing_value": marks})
    cluster = lab.up()
    put_stream(cluster, [array], [{"a": np.array([100 + 1e-9])}])
    (read,) = cluster.connect().observer("s").open(0).to_xarray()["a"].values
    expect(abs(read - 100) < 2e-5, f"100.000000001 reads as {read}")


def test_bfloat16_marks_read_as_data(lab: Lab, trigger: bool) -> None:
    mark = 1e20 if trigger else 2.0**70
    arrays = [
        sluice.Array(name, "bfloat16", 2, fill=fill, convertible=True, attrs={"_FillValue": mark})
        for name, fill in (("a", None), ("b", mark))
    ]
    cluster = lab.up()
    put_stream(cluster, arrays, [{"a": np.array([1, mark]), "b": np.array([mark])}])
    step = cluster.connect().observer("s").open(0)
    shown = step.to_xarray()["a"].values
    expect(np.isnan(shown).tolist() == [False, True], f"1 and a mark read as {shown}")
    expect((step["b"][:] == step["b"].fill).all(), f"{step['b'].fill} reads as {step['b'][:]}")


def test_unmarked_extremes_are_averaged_as_numpy_does(lab: Lab) -> None:
    rows = np.array([[1.7e308, 9.969209968386869e36], [1.7e308, 5]])
    arrays = [sluice.Array(name, "float64", 2) for name in ("t", "t_max")]
    steps = [(arrays, {"t": row, "t_max": np.ones(2)}) for row in rows]
    store = put_and_archive(lab.up(), steps, "--mean", 2, "--max", 2)
    assert store is not None
    with np.errstate(over="ignore"):
        np.testing.assert_array_equal(store["t"][0], rows.mean(0))
    np.testing.assert_array_equal(store["t_max_"][0], rows.max(0))
    methods = [store[name].attrs["cell_methods"] for name in ("t_max", "t_max_")]
    assert methods == ["step: mean", "step: maximum"]


def test_adios2_max_is_narrowed_mark(lab: Lab, trigger: bool) -> None:
    mark = 1e20 if trigger else 999.0
    array = sluice.Array("t", "float16", 2, convertible=True, attrs={"_FillValue": mark})
    with lab.up().connect().writer("s") as model:
        model.put(
            0, {"t": np.array([1, mark])}, sluice.Declaration([array], consumers={"adios2": 1})
        )
    said = adios("read s; begin; float-max t")
    expect(said == [f"{mark:g}"], f"a get gives {mark}, and Max {said}")
