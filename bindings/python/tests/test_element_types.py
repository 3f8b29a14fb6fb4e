"""float16, bfloat16 and bool, and tensors that come by DLPack."""

import gc
import subprocess
import weakref
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray

import sluice
from sluice._element_types import BFLOAT16_BITS
from sluice.errors import InvalidArgumentError
from support import Values, declare, hand_over, running_cluster

EVERY_PATTERN = np.arange(1 << 16, dtype=np.uint16).reshape(256, 256)
open_zarr: Any = xarray.open_zarr


class Lent:
    """Shows its memory by DLPack alone, as a tensor does."""

    def __init__(self, values: Values, device: int = 1) -> None:
        self.values, self.device = values, device

    def __dlpack__(self, **options: Any) -> object:
        return self.values.__dlpack__(**options)

    def __dlpack_device__(self) -> tuple[int, int]:
        return self.device, 0


def opened(client: sluice.Client, stream: str, array: sluice.Array, data: Any) -> sluice.Variable:
    with client.writer(stream) as writer:
        writer.put(0, {array.name: data}, declare(array))
    return client.reader(stream, "analysis").next()[array.name]


def command(cluster: Path, *words: object) -> None:
    subprocess.run(["sluice", "--cluster", cluster, *map(str, words)], check=True)


def test_every_bit_and_hole_survives_an_export_and_an_import(
    client: sluice.Client, cluster: Path, stream: str, tmp_path: Path
) -> None:
    put = {
        "float16": EVERY_PATTERN.view(np.float16),
        "bfloat16": EVERY_PATTERN.view(BFLOAT16_BITS),
        "bool": EVERY_PATTERN % 3 == 0,
    }
    numbers = put | {"bfloat16": (EVERY_PATTERN.astype(np.uint32) << 16).view(np.float32)}
    forms = {"whole": (256, None), "holed": (257, None), "filled": (257, 1)}
    arrays = [
        sluice.Array(f"{kind}_{form}", kind, (rows, 256), fill=fill)
        for kind in put
        for form, (rows, fill) in forms.items()
    ]
    with client.writer(stream) as writer:
        writer.put(0, {array.name: put[array.element_type] for array in arrays}, declare(*arrays))
    command(cluster, "export", stream, "--to", tmp_path / "saved")

    dataset = open_zarr(tmp_path / "saved" / stream / "0", consolidated=False, chunks=None)
    for kind, values in numbers.items():
        whole = dataset[f"{kind}_whole"].values
        assert (whole.dtype, whole.tobytes()) == (values.dtype, values.tobytes())
        np.testing.assert_array_equal(dataset[f"{kind}_holed"][:256], values)
        assert np.isnan(dataset[f"{kind}_holed"][256]).all()
        assert np.isnan(dataset[f"{kind}_filled"][256]).all()
    np.testing.assert_array_equal(dataset["bool_filled"][:256], put["bool"])

    with running_cluster(tmp_path / "target") as target, sluice.connect(target) as other:
        command(target, "import", stream, "--from", tmp_path / "saved")
        step = other.reader(stream, "analysis").next()
        assert step.declaration.arrays == tuple(arrays)
        for array in arrays:
            bits = put[array.element_type]
            back = step[array.name].read(slice(256), out=np.empty_like(bits))
            assert back.tobytes() == bits.tobytes()
            assert step[array.name][:256].tobytes() == numbers[array.element_type].tobytes()
            assert len(step[array.name].holes()) == array.shape[0] - 256
        assert all((step[f"{kind}_filled"][256] == 1).all() for kind in put)
        step.release()


def test_an_archive_has_their_means_and_extremes(
    client: sluice.Client, cluster: Path, stream: str, tmp_path: Path
) -> None:
    marks = {"missing_value": -9999.0}
    arrays = [
        sluice.Array("x", "bfloat16", 3, dims="x", convertible=True),
        sluice.Array("half", "float16", 3, dims="x", convertible=True, attrs=marks),
        sluice.Array("brain", "bfloat16", 3, dims="x", convertible=True, attrs=marks),
        sluice.Array("ice", bool, 3, dims="x"),
    ]
    rows = np.array([[-2, 49152, -9999], [1.5, 32768, 1]])
    truths = np.array([[0, 255, 1], [0, 0, 1]], np.uint8).view(bool)
    with client.writer(stream) as writer:
        for step, (row, ice) in enumerate(zip(rows, truths, strict=True)):
            data = {"x": np.array([1.0, 2, 3]), "half": row, "brain": row, "ice": ice}
            writer.put(step, data, declare(*arrays, consumers={"archive": 1, "plain": 1}))
    command(cluster, "archive", stream, "--to", tmp_path / "plain", "--group", "plain")
    command(cluster, "archive", stream, "--to", tmp_path / "day", "--mean=2", "--min=2", "--max=2")

    plain, day = (open_zarr(tmp_path / name) for name in ("plain", "day"))
    assert plain["x"].values.tolist() == [1, 2, 3]
    assert [plain[name].dtype.name for name in ("brain", "ice")] == ["float32", "bool"]
    for name in "half", "brain":
        np.testing.assert_array_equal(plain[name], np.where(rows == -9999, np.nan, rows))
        np.testing.assert_array_equal(day[name][0], [-0.25, 40960, np.nan])
        np.testing.assert_array_equal(day[f"{name}_min"][0], [-2, 32768, np.nan])
        np.testing.assert_array_equal(day[f"{name}_max"][0], [1.5, 49152, np.nan])
    assert day["ice"].values.tolist() == [[0, 0.5, 1]]
    assert day["ice_min"].values.tolist() == [[False, False, True]]
    assert day["ice_max"].values.tolist() == [[False, True, True]]


@pytest.mark.parametrize("lazy", [False, True])
def test_xarray_masks_their_holes_and_marks(client: sluice.Client, stream: str, lazy: bool) -> None:
    marks = {"missing_value": -9999.0}
    arrays = [
        sluice.Array("half", "float16", 3, fill=-999, convertible=True, attrs=marks),
        sluice.Array("brain", "bfloat16", 3, fill=-999, convertible=True, attrs=marks),
        sluice.Array("exact", "bfloat16", 3, fill=0, attrs=marks),
        sluice.Array("wet", bool, 3, fill=True),
        sluice.Array("whole", bool, 2, attrs={"scale": np.float16(0.5)}),
    ]
    numbers, truths = np.array([0.5, -9999]), np.array([True, False])
    bits = np.array([0x3F00, 0xC61C], np.uint16).view(BFLOAT16_BITS)
    data = {"half": numbers, "brain": numbers, "exact": bits, "wet": truths, "whole": truths}
    with client.writer(stream) as writer:
        writer.put(0, data, declare(*arrays))
    dataset = client.reader(stream, "analysis").next().to_xarray(lazy=lazy)
    for name in "half", "brain", "exact":
        np.testing.assert_array_equal(dataset[name], [0.5, np.nan, np.nan], name)
    np.testing.assert_array_equal(dataset["wet"], [1, 0, np.nan])
    np.testing.assert_array_equal(dataset["whole"].values, truths, strict=True)
    assert dataset["whole"].attrs["scale"] == 0.5


def test_statistics_leave_out_what_xarray_masks(client: sluice.Client, stream: str) -> None:
    half = sluice.Array("t", "float16", 3, convertible=True, attrs={"_FillValue": 1e20})
    land = opened(client, stream, half, np.array([1, 1e20, 2]))
    assert land.statistics() == sluice.Statistics(2, 1, 2, 1.5)
    assert land.read(out=np.empty(3)).tolist() == [1, 1e20, 2]
    wet = opened(client, f"{stream}a", sluice.Array("t", bool, 3, fill=True), [True, False])
    assert wet.statistics() == sluice.Statistics(2, 0, 1, 0.5)


def test_only_a_convertible_array_takes_or_gives_rounded_values(
    client: sluice.Client, stream: str
) -> None:
    with pytest.raises(InvalidArgumentError, match=r"holds bfloat16, not float32, .* convertible"):
        opened(client, f"{stream}a", sluice.Array("t", "bfloat16", 2), np.ones(2, "f4"))
    with pytest.raises(InvalidArgumentError, match="too large for float16, which ends at 65504"):
        opened(client, f"{stream}b", sluice.Array("t", "f2", 1, convertible=True), np.array([1e5]))
    with pytest.raises(InvalidArgumentError, match="bfloat16 cannot hold the fill value"):
        sluice.Array("t", "bfloat16", fill=np.finfo("f4").max)
    exact = opened(client, f"{stream}c", sluice.Array("t", "f2", 2), np.ones(2, "f2"))
    assert exact.read(out=np.empty(2)).tolist() == [1, 1]
    with pytest.raises(InvalidArgumentError, match="holds float16, not bfloat16"):
        exact.read(out=np.empty(2, BFLOAT16_BITS))
    values = np.random.default_rng(1).normal(size=(40, 50)).astype("f4")
    wide = opened(client, stream, sluice.Array("t", "f4", (40, 50), convertible=True), values)
    half = wide.read(np.s_[::-2, ::5], out=np.empty((20, 10), "f2"))
    np.testing.assert_array_equal(half, values[::-2, ::5].astype("f2"))


@pytest.mark.parametrize("dtype", ["i1", "u2", "i8", "f2", "f4", "c16"])
def test_a_tensor_is_put_and_filled_where_it_lies(
    client: sluice.Client, stream: str, dtype: str
) -> None:
    values = np.arange(60).astype(dtype).reshape(6, 10)[1::2, :4].T
    variable = opened(client, stream, sluice.Array("t", dtype, (4, 3)), Lent(values))
    memory = np.zeros((4, 7), dtype)
    tensor = Lent(memory[:, 1::2])
    assert variable.read(out=tensor) is tensor
    np.testing.assert_array_equal(tensor.values, values)
    assert not memory[:, ::2].any()


def test_tensors_may_be_scalars_or_empty_and_are_given_back(
    client: sluice.Client, stream: str
) -> None:
    step = hand_over(client, stream, {"one": np.array(2.5), "none": np.zeros((0, 3))})
    memory = np.zeros(())
    step.read_into({"one": Lent(memory), "none": Lent(np.zeros((0, 3)))})
    assert memory == 2.5
    alive = weakref.ref(memory)
    del memory
    gc.collect()
    assert alive() is None
    with pytest.raises(InvalidArgumentError, match=r"tensor for 'one' .* not in the host's memory"):
        step.read_into({"one": Lent(np.zeros(()), device=2)})


@pytest.mark.parametrize("name", ["float16", "bfloat16", "bool", "int32", "complex64"])
def test_pytorch(client: sluice.Client, stream: str, name: str) -> None:
    torch = pytest.importorskip("torch")
    values = (torch.arange(600).reshape(20, 30) % 7).to(getattr(torch, name))[2:, 1::2].T
    with client.writer(stream) as writer:
        layout = declare(sluice.Array("t", values.dtype, values.shape))
        writer.start_put(0, {"t": values.clone()}, layout)
        writer.put(1, {"t": values}, layout)
    for step in client.reader(stream, "analysis"):
        whole = torch.zeros_like(values)
        step.read_into({"t": whole})
        assert torch.equal(whole, values)
        some = step["t"].read(np.s_[::2, 3], out=torch.empty(8, dtype=values.dtype))
        assert torch.equal(some, values[::2, 3])
        assert step["t"][...].tolist() == values.tolist()
        step.release()


def test_pytorch_tensors_whose_memory_is_not_their_value_are_refused(
    client: sluice.Client, stream: str
) -> None:
    torch = pytest.importorskip("torch")
    conjugate = torch.tensor([1j]).conj()
    for tensor, cure in [
        (torch.ones(1, requires_grad=True), "detach"),
        (conjugate, "conj"),
        (conjugate.imag, "resolve_neg"),
        (torch.ones(1).to_sparse(), "strided"),
        (torch.ones(1, device="meta"), "meta"),
    ]:
        with pytest.raises(InvalidArgumentError, match=f"tensor for 't' .*{cure}"):
            opened(client, stream + cure, sluice.Array("t", tensor.dtype, 1), tensor)


def test_ml_dtypes(client: sluice.Client, stream: str) -> None:
    bfloat16 = pytest.importorskip("ml_dtypes").bfloat16
    values = np.linspace(-3, 3, 24).astype(bfloat16).reshape(4, 6)[:, ::2]
    array = sluice.Array("t", bfloat16, (5, 3), fill=bfloat16(7))
    variable = opened(client, stream, array, values)
    np.testing.assert_array_equal(variable[:4], values.astype("f4"), strict=True)
    assert variable.read(out=np.empty((5, 3), bfloat16)).tolist() == [*values.tolist(), [7] * 3]
    assert opened(client, f"{stream}a", sluice.Array("t", bfloat16), bfloat16(2))[...] == 2
    with pytest.raises(InvalidArgumentError, match="has a mask"):
        variable.read(out=np.ma.masked_all((5, 3), bfloat16))  # type: ignore[no-untyped-call]
    swapped = values.byteswap().view(values.dtype.newbyteorder())
    with pytest.raises(InvalidArgumentError, match="native byte order"):
        opened(client, f"{stream}b", array, swapped)


@pytest.mark.parametrize("name", ["float32", "bfloat16"])
def test_a_pending_put_keeps_the_memory_that_a_tensor_gives_up(
    client: sluice.Client, stream: str, name: str
) -> None:
    torch = pytest.importorskip("torch")
    tensor = torch.ones(1 << 20, dtype=getattr(torch, name))
    layout = declare(sluice.Array("t", name, tensor.shape), queue_limit=1)
    reader = client.reader(stream, "analysis")
    with client.writer(stream) as writer:
        writer.put(0, {"t": tensor}, layout)
        writer.start_put(1, {"t": tensor}, layout)
        with suppress(RuntimeError):
            tensor.untyped_storage().resize_(0)
        for _ in range(4):
            tensor.data = torch.zeros_like(tensor)
        reader.release(0)
    assert (reader.next()["t"][...] == 1).all()


def test_an_expanded_tensor_is_put_but_not_filled(client: sluice.Client, stream: str) -> None:
    rows = Lent(np.lib.stride_tricks.as_strided(np.arange(3.0), (2, 3), (0, 8)))
    variable = opened(client, stream, sluice.Array("t", "f8", (2, 3)), rows)
    assert variable[...].tolist() == [[0, 1, 2]] * 2
    with pytest.raises(InvalidArgumentError, match="read-only"):
        variable.read(out=rows)


@pytest.mark.parametrize("fill", [-1, 2, np.nan, "False"])
def test_a_bool_array_refuses_a_fill_that_would_become_true(fill: Any) -> None:
    with pytest.raises(InvalidArgumentError, match="bool cannot hold the fill value"):
        sluice.Array("t", bool, fill=fill)


@pytest.mark.parametrize("name", ["float32", "bfloat16"])
def test_xarray_masks_a_mark_that_float32_rounds(
    client: sluice.Client, stream: str, name: str
) -> None:
    array = sluice.Array("t", name, 2, convertible=True, attrs={"missing_value": 1e20})
    with client.writer(stream) as writer:
        writer.put(0, {"t": np.array([1, 1e20])}, declare(array))
    values = client.reader(stream, "analysis").next().to_xarray()["t"]
    np.testing.assert_array_equal(values, [1, np.nan])
    # NumPy 2 compares them in float64.
    assert float(values.encoding["missing_value"]) == float(np.float32(1e20))
