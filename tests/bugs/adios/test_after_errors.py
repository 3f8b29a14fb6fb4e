"""ADIOS2 programs that go on after a call has thrown, as C and Fortran programs do."""

import pytest

from lab import MIB, Lab, expect, run
from lab.adios import Paused, adios, throws


def test_adios_failed_end_step_mixes_steps(lab: Lab) -> None:
    """A step holds what the ranks put in that step, also if an outage cuts off one rank's put."""
    cluster, size = lab.up("--memory", "128MiB"), 4 * MIB

    def step(value: int) -> str:
        fills = f"@0 try fill x {size} 0 1 {value}; @1 try fill x {size} 1 {size - 1} {value}"
        return f"try begin; {fills}; try end"

    calls = f"write s; pause; {step(10)}; pause; {step(11)}; close; append s; {step(12)}; close"
    writer = Paused(calls, 2, OpenTimeoutSecs=5)
    # Rank 1's put now takes over 30 s.
    limit = ["rate", "8mbit", "burst", "256k", "latency", "20ms"]
    run("tc", "qdisc", "add", "dev", "lo", "root", "tbf", *limit).must()
    writer.resume()
    cluster.await_status(lambda now: [each["missing_count"] for each in now["buffers"]] == [1])
    cluster.kill()
    run("tc", "qdisc", "del", "dev", "lo", "root").must()
    writer.await_line("rank 1 caught")
    cluster.up()
    writer.await_pause(2)
    writer.finish()
    said = adios("read s; begin; get-later x; end; first; last; begin; close")
    expect(said == ["12", "12", "end"], said)


def test_adios_refused_block_mixes_steps(lab: Lab) -> None:
    """The same with no fault: the blocks of one step overlap, and only one rank is refused."""
    lab.up()

    def step(value: int, start: int) -> str:
        puts = f"@0 try put x 4 0 {value} {value}; @1 try put x 4 {start} {value} {value}"
        return f"try begin; {puts}; try end"

    calls = f"write s; {step(9, 2)}; {step(10, 1)}; {step(11, 2)}; close"
    said = adios(f"{calls}; append s; {step(12, 2)}; close", 2)
    expect(sum("overlaps" in line for line in said) == 2, f"not every rank was told: {said}")
    said = adios("read s; all x; close")
    expect(said == ["9 9 9 9", "12 12 12 12", "end"], said)


@pytest.mark.parametrize("ranks", [1, 2])
def test_adios_repeated_end_step_drops_gets(lab: Lab, ranks: int) -> None:
    """A step whose deferred gets have failed, on any rank, is not released, and comes again."""
    cluster = lab.up()
    assert adios("write s; begin; put x 1 0 7; end; close") == []
    failing = f"begin; @{ranks - 1} get-later x; pause; barrier; try end; pause; barrier; try end"
    reader = Paused(f"read s; {failing}; all x; close", ranks, OpenTimeoutSecs=5)
    cluster.kill()
    reader.resume()
    reader.await_pause(2)
    cluster.up()
    said = reader.finish()
    expect([line for line in said if "caught" not in line] == ["7", "end"], said)


def test_adios_get_waits_for_absent_nodes(lab: Lab) -> None:
    """With a quorum but too few nodes to read a step, `EndStep` throws, and the step is kept."""
    cluster = lab.up("--nodes", 5)
    assert adios(f"write s; begin; fill x {MIB} 0 {MIB} 7; end; close") == []
    reading = "begin; get-later x; end"
    calls = f"read s; begin; get-later x; pause; try end; pause; {reading}; last; begin; close"
    reader = Paused(calls, OpenTimeoutSecs=5)
    cluster.kill(*cluster.two_holders())
    reader.resume()
    reader.await_pause(2)
    cluster.up()
    said = reader.finish()
    expect(said == ["7", "end"], said)


def test_adios_forgets_failed_release(lab: Lab) -> None:
    """A reader that reaches the end of its stream leaves no step behind."""
    cluster = lab.up()
    assert adios("write s; begin; put x 1 0 7; end; begin; put x 1 0 8; end; close") == []
    calls = "read s; begin; get x; pause; try end; pause; all x; close"
    reader = Paused(calls, OpenTimeoutSecs=5)
    cluster.kill()
    reader.resume()
    reader.await_pause(2)
    cluster.up()
    said = reader.finish()
    expect(said == ["8", "end"] and not cluster.steps(), f"{said}, leaving {cluster.steps()}")


def test_adios_ranks_split_after_loss(lab: Lab) -> None:
    """After `BeginStep` has told of the loss and of the restart, the next one goes on."""
    cluster = lab.up()
    assert adios("write s; begin; put x 1 0 7; end; begin; put x 1 0 8; end; close") == []
    calls = "read s; begin; end; pause; try begin; pause; try begin; pause; all x; close"
    reader = Paused(calls, 2)
    cluster.reboot()
    reader.resume()
    reader.await_pause(2)
    assert adios("write s; begin; put x 1 0 17; end; close", FirstStep=0) == []
    reader.resume()
    reader.await_pause(3)
    said = reader.finish()
    expect(said[-2:] == ["17", "end"], said)


def test_adios_failed_begin_step_stays_open(lab: Lab) -> None:
    """Once an unreadable step is aborted, the next `BeginStep` goes on."""
    cluster = lab.up("--nodes", 5)
    # Only some steps lose the fragment that `BeginStep` reads, so there are many.
    steps = "begin; fill x 100000 0 100000 7; end; " * 30
    assert adios(f"write s; {steps} close") == []
    cluster.reboot(*cluster.two_holders())
    cluster.await_status(lambda now: any(each["state"] == "lost" for each in now["buffers"]))
    client = cluster.connect()
    for step in range(30):
        reader = Paused("read s; try begin; pause; try begin; close")
        client.abort("s", step)
        said = reader.finish()
        if reader.before:
            stuck = "failed" in said or any(
                f"step {step}:" in line or "inside" in line for line in said
            )
            expect(not stuck, f"after {reader.before} and an abort: {said}")
            return
    raise AssertionError("no step lost its header")


def test_adios_release_fails_on_one_rank(lab: Lab) -> None:
    """If `EndStep` cannot release the step, it throws on every rank."""
    cluster = lab.up()
    assert adios("write s; begin; put x 1 0 7; end; close") == []
    calls = "read s; begin; barrier; pause; try end; barrier; pause; all x; close"
    reader = Paused(calls, 2, OpenTimeoutSecs=5)
    cluster.kill()
    reader.resume()
    reader.await_pause(2)
    cluster.up()
    expect(reader.has_said("rank 0 caught") and reader.has_said("rank 1 caught"), "one went on")
    assert reader.finish() == ["end"]


def test_adios_polls_dead_cluster(lab: Lab) -> None:
    """A reader that gives `BeginStep` a timeout is told of a dead cluster too."""
    cluster = lab.up()
    reader = Paused("read s; pause; poll", OpenTimeoutSecs=5)
    cluster.kill()
    said = reader.finish()
    expect(throws(said, "sluice"), said)


def test_adios_blocks_vanish_after_outage(lab: Lab) -> None:
    """A `BlocksInfo` that has thrown gives the blocks when it is repeated, and `Count` lasts."""
    cluster = lab.up()
    assert adios("write s; begin; put x 3 0 7; put x 3 1 8 9; end; close") == []
    calls = "read s; begin; pause; try blocks x; pause; blocks x; block 1 x; end; count x; close"
    reader = Paused(calls, OpenTimeoutSecs=5)
    cluster.kill()
    reader.resume()
    reader.await_pause(2)
    assert reader.has_said("caught")
    cluster.up()
    said = reader.finish()
    expect(said == ["2", "2"], said)


def test_blocks_that_are_first_asked_for_after_their_step_are_refused(lab: Lab) -> None:
    """BP5 and SST still have them. Here they are freed with the step, and the error says so."""
    lab.up()
    assert adios("write s; begin; put x 3 0 7; put x 3 1 8 9; end; close") == []
    said = adios("read s; begin; block 1 x; end; try blocks x; try count x; close")
    expect(len(said) == 2 and all("before its EndStep" in line for line in said), said)


def test_adios_failed_begin_frees_step(lab: Lab) -> None:
    """A step stays if its variable has the name of one that the IO already has, on any rank."""
    lab.up()
    assert adios("write s; begin; put x 1 0 7; end; close") == []
    said = adios("write out; @1 put x 1 0 1; close; read s; try begin; try end; close", 2)
    expect(sum("already defined" in line for line in said) == 2, f"not all were told: {said}")
    expect(adios("read s; all x; close") == ["7", "end"], "the step was freed unread")


@pytest.mark.parametrize(
    ("failing", "after", "kept"),
    [
        ("block 1 x; try get-later x", "", True),
        ("try get x", "block 1 x; get x", True),
        ("try get x", "get x", False),
    ],
)
def test_adios_failed_block_get_frees_step(lab: Lab, failing: str, after: str, kept: bool) -> None:
    """A step of which any read has failed stays, unless that read has succeeded since."""
    cluster = lab.up()
    assert adios("write s; begin; put x 2 0 1; put x 2 1 2; end; close") == []
    calls = f"read s; begin; pause; {failing}; pause; {after}; try end; close"
    reader = Paused(calls, OpenTimeoutSecs=5)
    cluster.kill()
    reader.resume()
    reader.await_pause(2)
    assert reader.has_said("caught")
    cluster.up()
    said = reader.finish()
    expect(any("is kept" in line for line in said) == kept, said)
    expect(cluster.steps() == ([0] if kept else []), cluster.steps())


def test_a_refused_get_keeps_the_step_until_its_variable_is_read(lab: Lab) -> None:
    cluster = lab.up()
    assert adios("write s; begin; put x 1 0 7; put x 1 0 8; end; close") == []
    refused = "read s; begin; block 0 x; try get-later x"
    said = adios(f"{refused}; try end; close")
    expect(cluster.steps() == [0], f"the step was freed unread: {said}")
    said = adios(f"{refused}; block 1 x; get x; end; close")
    expect(said[1:] == ["8"] and not cluster.steps(), said)
