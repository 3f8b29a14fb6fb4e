"""A wrong call gets a quick error that names the cause, and spoils nothing."""

import pickle
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sluice
from sluice import Array, Client, Declaration, Piece, errors
from sluice.errors import InvalidArgumentError
from support import ROOT, declaration_of, declare, hand_over, read_all

GOOD = np.ones((2, 3))


@pytest.mark.parametrize(
    ("wrong", "error", "message"),
    [
        ({"step": -1}, InvalidArgumentError, "-1 is out of range for a step"),
        ({"step": 2**64}, InvalidArgumentError, "out of range for a step"),
        ({"step": 1.0}, TypeError, "a step must be an int, not float"),
        ({"timeout": -1}, InvalidArgumentError, "None waits for ever"),
        ({"timeout": float("nan")}, InvalidArgumentError, "cannot be nan"),
        ({"timeout": "5s"}, TypeError, "a timeout must be seconds or None, not str"),
        ({"start": (0,)}, InvalidArgumentError, "has 2 axes, but its start has 1"),
        ({"start": (0, -1)}, InvalidArgumentError, "-1 is out of range for a start"),
        ({"start": 0}, TypeError, "one int for each axis"),
        ({"start": (0, 1)}, InvalidArgumentError, "'t'"),
        ({"declaration": {"t": GOOD}}, TypeError, "sluice.Declaration, not dict"),
        ({"pieces": GOOD}, TypeError, "sluice.Piece, not numpy.ndarray"),
        ({"pieces": {1: GOOD}}, TypeError, "name must be a str, not int"),
        ({"pieces": {"salt": GOOD}}, sluice.SluiceError, "salt"),
        ({"pieces": {"t": GOOD.ravel()}}, InvalidArgumentError, "'t'"),
        ({"pieces": {"t": GOOD.astype("f4")}}, sluice.SluiceError, "float32"),
        ({"pieces": {"t": GOOD.astype(">f8")}}, InvalidArgumentError, ">f8.*native byte order"),
        ({"pieces": {"t": GOOD.astype(bool)}}, InvalidArgumentError, "not bool"),
        ({"pieces": {"t": GOOD.astype("f2")}}, InvalidArgumentError, "not float16"),
        ({"pieces": {"t": GOOD.astype("g")}}, InvalidArgumentError, "type float128"),
        ({"pieces": {"t": None}}, InvalidArgumentError, "type object"),
        ({"pieces": {"t": np.ma.masked_less(GOOD, 2)}}, InvalidArgumentError, "filled"),
        ({"pieces": [Piece("t", GOOD)], "start": (0, 0)}, InvalidArgumentError, "has its own"),
    ],
)
def test_a_wrong_put(
    client: Client, stream: str, wrong: dict[str, Any], error: type[Exception], message: str
) -> None:
    right: dict[str, Any] = {"step": 0, "pieces": {"t": GOOD}}
    right["declaration"] = declaration_of(right["pieces"])
    with client.writer(stream) as writer:
        with pytest.raises(error, match=message):
            writer.put(**(right | wrong))
        writer.put(**right, timeout=float("inf"))
    assert [values.sum() for values in read_all(client.reader(stream, "analysis"), "t")] == [
        GOOD.sum()
    ]


def test_groups_in_another_order_make_another_declaration(client: Client, stream: str) -> None:
    first, second = (declare(consumers=dict.fromkeys(groups, 1)) for groups in ("ab", "ba"))
    assert first != second
    client.declare(stream, 0, first)
    with pytest.raises(sluice.errors.ConflictError, match="another order"):
        client.declare(stream, 0, second)


def test_a_masked_scalar_is_not_put_as_zero(client: Client, stream: str) -> None:
    mean_over_land = np.ma.masked  # What NumPy gives for the mean of values that are all masked.
    with client.writer(stream) as writer, pytest.raises(InvalidArgumentError, match="filled"):
        writer.put(0, {"mean": mean_over_land}, declare(Array("mean", "float64")))


def test_masked_rows_in_a_list_are_not_put_bare(client: Client, stream: str) -> None:
    rows = [(np.zeros(2), np.ma.masked_less([1.0, 2.0], 2))]  # type: ignore[no-untyped-call]
    with client.writer(stream) as writer, pytest.raises(InvalidArgumentError, match="filled"):
        writer.put(0, {"rows": rows}, declare(Array("rows", "float64", (1, 2, 2))))


@pytest.mark.parametrize(
    ("make", "error", "message"),
    [
        (lambda: declare(Array("t", "U3", 1)), InvalidArgumentError, "array 't' has type <U3"),
        (lambda: declare(Array("t", "f8", (2, -1))), InvalidArgumentError, "-1 .* a shape"),
        (lambda: declare(Array("t", "u1", 1, fill=-1)), InvalidArgumentError, "cannot hold"),
        (lambda: declare(Array("t", "i4", 1, fill=0.5)), InvalidArgumentError, "cannot hold"),
        (lambda: declare(Array("t", "i4", 1, fill=np.nan)), InvalidArgumentError, "cannot hold"),
        (lambda: declare(Array("t", "f8", (1, 1), dims="x")), InvalidArgumentError, "'t'"),
        (lambda: declare(Array("t", "f8"), Array("t", "f8")), InvalidArgumentError, "'t'"),
        (lambda: declare(Array("t", "f8"), participants=0), InvalidArgumentError, "participant"),
        (lambda: declare(Array("t", "f8"), consumers=2), TypeError, "consumers must be a dict"),
        (lambda: declare(Array("t", "f8", [1] * 9)), sluice.SluiceError, "8"),
        (lambda: declare(Array("t", "f8", 2**40)), errors.TooLargeError, "TiB|bytes"),
        (lambda: declare(Array("t", "f8", (2**40, 2**40))), sluice.SluiceError, "'t'"),
    ],
)
def test_a_wrong_declaration(
    client: Client,
    stream: str,
    make: Callable[[], Declaration],
    error: type[Exception],
    message: str,
) -> None:
    with pytest.raises(error, match=message):
        client.declare(stream, 0, make())


def test_memory_that_cannot_be_filled_is_refused(client: Client, stream: str) -> None:
    with hand_over(client, stream, {"t": GOOD}) as step:
        with pytest.raises(InvalidArgumentError, match="read-only"):
            step.read_into({"t": np.broadcast_to(0.0, GOOD.shape)})
        with pytest.raises(TypeError, match="must be an array, not list"):
            step.read_into([Piece("t", GOOD.tolist())])
        with pytest.raises(errors.NoSuchArrayError, match="salt"):
            step.read_into({"salt": GOOD.copy()})
        step.release()


def test_overlapping_tiles_are_refused(client: Client, stream: str) -> None:
    declaration = declaration_of({"t": GOOD}, participants=2)
    client.writer(stream, 0).put(0, {"t": GOOD[:, :2]}, declaration)
    with pytest.raises(errors.OverlapError, match=stream):
        client.writer(stream, 1).put(0, {"t": GOOD[:, 1:]}, declaration, start=(0, 1))


def test_closed_objects_say_so(client: Client, stream: str) -> None:
    with hand_over(client, stream, {"t": GOOD}) as step:
        variable = step["t"]
        step.release()
    with pytest.raises(InvalidArgumentError, match=f"step 0 of stream '{stream}' is closed"):
        variable[0]
    client.close()
    with pytest.raises(InvalidArgumentError, match="the client is closed"):
        client.status()


def test_a_loop_over_a_misspelt_group_does_not_end_silently(client: Client, stream: str) -> None:
    hand_over(client, stream, {"t": GOOD})
    with pytest.raises(InvalidArgumentError, match="no consumer group 'analyses'"):
        list(client.reader(stream, "analyses"))


def test_names_are_any_text(client: Client, stream: str) -> None:
    with hand_over(client, f"{stream} {{}}%s/海", {"θ {0}": GOOD}) as step:
        assert list(step) == ["θ {0}"]
        step.release()


def test_a_missing_cluster_is_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(errors.UnavailableError, match=r"absent\.json"):
        sluice.connect(tmp_path / "absent.json", timeout=0.2)
    monkeypatch.delenv("SLUICE_CLUSTER", raising=False)
    with pytest.raises(InvalidArgumentError, match="SLUICE_CLUSTER"):
        sluice.connect()


def test_every_code_has_its_exception() -> None:
    header = (ROOT / "include/sluice/error.h").read_text()
    codes = {name: int(number) for name, number in re.findall(r"\bk(\w+) = (\d+),", header)}
    assert codes["Backpressure"] == 1
    for name, code in codes.items():
        raised = errors._BY_CODE[code]("why")
        raised.step = 7
        error = pickle.loads(pickle.dumps(raised))
        assert type(error).__name__.startswith(name)
        assert (error.code, str(error), error.step) == (code, "why", 7)
        assert isinstance(error, errors.RetryableError) == (code < 10)
