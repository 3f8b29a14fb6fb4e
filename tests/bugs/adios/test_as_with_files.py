"""An ADIOS2 reader gets what it would from BP5, or an error that names the difference."""

import numpy as np
import pytest

import sluice
from lab import Lab, expect
from lab.adios import adios, throws


def expect_as_with_files(writer: str, reader: str, ranks: int = 1, stream: str = "s") -> list[str]:
    """Returns what both programs printed. Their calls come after their Open."""
    write, read = f"write {stream}; {writer}; close", f"read {stream}; {reader}; close"
    # With more threads, BP5 reads blocks that overlap in any order.
    in_files = adios(write, ranks, "BP5") + adios(read, 1, "BP5", Threads=1)
    seen = adios(write, ranks) + adios(read)
    assert "failed" not in in_files
    expect(seen == in_files, f"{seen}, where BP5 gives {in_files}")
    return seen


def test_adios_section_garbage(lab: Lab) -> None:
    """A deferred put's memory may go at once, as a Fortran section's or a temporary's does."""
    lab.up()
    writer = "begin; put a 1 0 18; data-write; put b 1 0 5; put c 1 0 7; end"
    assert expect_as_with_files(writer, "begin; get a; get b; end") == ["18", "5"]
    assert adios(f"write lent; {writer}; close", DeferredPuts="Borrow") == []
    assert adios("read lent; all a; close") == ["7", "end"]


def test_adios_late_shape_ignored(lab: Lab) -> None:
    """A shape that is set between the last `Put` and the step's end counts."""
    lab.up()
    writer = "begin; put x 4 0 1 2; shape 2 x; end; begin; put x 2 0 1 2 3; shape 3 x"
    assert expect_as_with_files(writer, "all x") == ["1 2", "1 2 3", "end"]


def test_adios_blocks_renumbered(lab: Lab) -> None:
    """Every put is a block, also one that is empty or has the box of another."""
    lab.up()
    empty = "@0 put x 2 0; @0 put x 2 0; @0 put x 2 0 7; @1 put x 2 1 8; put none 0 0"
    again = "@0 put y 2 0 1; @0 put y 2 0 2; @0 put y 2 1 3; put grid 2 0 4 5"
    reader = "begin; blocks x; block 2 x; get x; blocks none; get y; block 2 y; get y"
    expect_as_with_files(f"begin; {empty}; {again}; end", reader + "; block 1 grid; get grid", 2)
    assert adios("write t; begin; put y 2 0 1; put y 2 0 2; end; close") == []
    expect(throws(adios("read t; begin; block 0 y; get y"), "was put again"), "no error")


def test_k17_adios_drops_differing_values(lab: Lab) -> None:
    """Ranks that put one array whole must put the same."""
    lab.up()
    said = adios("write s; begin; put x 2 0 1 2; @2 put x 2 0 1 3; end; close", 3)
    expect(throws(said, "variable 'x', with different values"), said)


def test_adios_stale_attribute(lab: Lab) -> None:
    """An attribute has the value that any rank gave it last."""
    lab.up()
    changes = ["attribute a sound", "@1 attribute a odd", "", "@0 attribute a calm", ""]
    changes += ["@0 attribute a first; @1 attribute a second"]
    writer = "".join(f"begin; {change}; @0 put x 1 0 1; end;" for change in changes)
    seen = expect_as_with_files(writer, "all a", 2)
    assert seen == ["sound", "odd", "odd", "calm", "calm", "second", "end"]


def test_adios_attribute_freed(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    """A reader's handle to an attribute outlasts a change."""
    lab.up()
    # Else malloc hands the same address out again.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=1")
    writer = "".join(f"begin; attribute date day{day}; put x 1 0 1; end;" for day in range(5))
    expect_as_with_files(writer, "begin; handle date; end;" * 5)


def test_adios_between_steps(lab: Lab) -> None:
    """`BetweenStepPairs` says whether a step is open."""
    lab.up()
    step = "between; begin; between; {}; end; between;"
    expect_as_with_files(step.format("put x 1 0 1"), step.format("get x") + "begin; between")


def test_adios_close_hangs(lab: Lab) -> None:
    """Without `BeginStep`, `Close` delivers what any rank has put, or only attributes."""
    lab.up()
    assert expect_as_with_files("@1 put x 1 0 7", "all x", 3) == ["7", "end"]
    assert expect_as_with_files("attribute a only", "all a", 2, "t") == ["only", "end"]


def test_adios_unput_scalar_blocks_reader(lab: Lab) -> None:
    """Without fill values, a scalar that nobody put is absent, and an array's holes are 0."""
    arrays = [sluice.Array("x", "f8", 4), sluice.Array("mean", "f8"), sluice.Array("time", "f8")]
    declaration = sluice.Declaration(arrays, consumers={"adios2": 1})
    with lab.up().connect().writer("s") as writer:
        writer.put(0, {"x": np.ones(2)}, declaration, start=(1,), seal=False)
        writer.put(0, {"time": 2.5}, declaration)
    seen = adios("read s; begin; has mean; get time; get x; end; close")
    expect(seen == ["0", "2.5", "0 1 1 0"], seen)


def test_adios_values_differ_from_files(lab: Lab) -> None:
    """A rank's last local value counts, and a global value is its own `Max`."""
    lab.up()
    local = "local-value v 5; @0 local-value v 50; @1 local-value v 51"
    writer = f"begin; {local}; @0 value g 4; @1 value g 5; end"
    said = expect_as_with_files(writer, "begin; get v; get g; max g; end", 2)
    assert said == ["50 51", "4", "4"]


@pytest.mark.parametrize("ranks", [1, 2])
def test_close_ends_the_step_that_was_begun(lab: Lab, ranks: int) -> None:
    """A program may leave out its last `EndStep`. Nothing else has a copy of that step."""
    lab.up()
    writer = "begin; @0 put x 2 0 1 2; end; begin; @0 put x 2 0 3 4"
    assert expect_as_with_files(writer, "all x", ranks) == ["1 2", "3 4", "end"]
    noted = "begin; @0 put x 1 0 1; end; begin; attribute note done"
    assert expect_as_with_files(noted, "all note", ranks, "t") == ["done", "end"]


def test_a_writer_that_does_not_close_publishes_no_half_step(lab: Lab) -> None:
    cluster = lab.up()
    adios("write s; begin; put x 2 0 1 2; end; begin; put x 2 0 3")
    expect(cluster.steps() == [0], "half of a step was published")
    expect(not cluster.status()["streams"][0]["closed"], "the stream ended as if all were well")


def test_adios2_nan_value_kills_trapping_model(lab: Lab) -> None:
    """A model that traps invalid operations may put a value that is NaN."""
    lab.up()
    assert expect_as_with_files("trap; begin; value x nan; end", "all x") == ["nan", "end"]
