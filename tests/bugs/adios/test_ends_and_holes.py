"""An ADIOS2 reader gets no value that nobody put, and no end before the run's."""

import pytest

from lab import Lab, wait_until
from lab.adios import Paused, adios, throws

READ = "read s; all t; close"


def output(value: int, mode: str = "append") -> str:
    return f"{mode} s; begin; put t 1 0 {value}; end; close;"


@pytest.mark.parametrize(
    ("calls", "kept"),
    [
        ("begin; @0 put t 2 0 1; try close", []),
        ("begin; @0 local-value t 1; try close", []),
        ("begin; put t 2 0 1 2; end; begin; @0 put t 2 0 3; @0 try end; @1 try close", [0]),
    ],
    ids=["first step", "local value", "one rank closes"],
)
def test_close_refuses_new_holes(lab: Lab, calls: str, kept: list[int]) -> None:
    cluster = lab.up()
    said = adios(f"write s; {calls}", 2)
    assert ["1 of the 2 elements of variable 't'" in line for line in said] == [True, True]
    assert cluster.steps() == kept
    assert not any(stream["closed"] for stream in cluster.status()["streams"])


def test_close_keeps_the_holes_that_a_model_always_has(lab: Lab) -> None:
    lab.up()
    assert adios("write s; begin; put t 2 0 1; end; begin; put t 2 0 2; close") == []
    assert adios(READ) == ["1 -1", "2 -1", "end"]


def test_a_local_values_block_is_its_rank(lab: Lab) -> None:
    lab.up()
    puts = "".join(f"@{rank} local-value n {10 + rank};" for rank in (0, 2, 3))
    for engine in "BP5", "Plugin":
        assert adios(f"write s; begin; {puts} end; close", 4, engine) == []
        assert adios("read s; begin; block 2 n; get n; close", 1, engine) == ["12"]
    assert throws(adios("read s; begin; block 1 n; get n"), "rank 1")


def test_an_exempt_variable_may_be_one_ranks(lab: Lab) -> None:
    client = lab.up().connect()
    write = "write s; begin; @0 put t 1 0 17.001; @1 put depth 1 0 17.001; end; close"
    assert throws(adios(write, 2, KeepBits="7, dept:30"), "'dept'")
    assert adios(write, 2, KeepBits="7, depth:0, unused:3") == []
    step = client.observer("s").open(0)
    assert (step["t"][0], step["depth"][0]) == (17, 17.001)


def test_an_array_has_its_variables_decoding_attributes(lab: Lab) -> None:
    client = lab.up().connect()
    attributes = "attribute t/units K; mark t::add_offset 273; mark tt/scale_factor 2"
    assert adios(f"{attributes}; {output(1, 'write')}") == []
    t = client.observer("s").open(0).to_xarray()["t"]
    assert (t.units, t.item()) == ("K", 274)


def test_a_reader_follows_a_program_that_appends(lab: Lab) -> None:
    cluster = lab.up()
    model = Paused(f"{output(0, 'write')} pause; {output(1)} {output(2)}", 2)
    reader = Paused("read s; pause; all t; close")
    reader.resume()
    wait_until(lambda: not cluster.steps(), "the reader to catch up")
    assert not cluster.status()["streams"][0]["closed"]
    assert model.finish() == []
    assert reader.finish() == ["0", "1", "2", "end"]


def test_a_program_that_dies_between_appends_does_not_end_its_stream(lab: Lab) -> None:
    cluster = lab.up()
    assert adios(f"{output(0, 'write')} {output(1)} crash")[-1] == "failed"
    assert cluster.steps() == [0, 1]
    assert not cluster.status()["streams"][0]["closed"]


def test_append_after_a_readers_end(lab: Lab) -> None:
    cluster = lab.up()
    model = Paused(f"{output(0, 'write')} pause; {output(1)}", 2, EndOfStream="Close")
    assert adios(READ) == ["0", "end"]
    assert model.finish() == []
    assert cluster.steps() == [1]
    assert cluster.status()["streams"][0]["closed"]


def test_a_run_without_steps_ends_its_reader(lab: Lab) -> None:
    lab.up()
    assert adios("write s; close") == []
    assert adios(READ, OpenTimeoutSecs=1) == ["end"]
