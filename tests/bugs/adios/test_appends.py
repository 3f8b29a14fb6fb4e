"""ADIOS2 programs that append after an error, or whose ranks take turns to append."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import Lab, declaration, expect, filled
from lab.adios import Paused, adios, throws

OVERLAP = "begin; put x 2 0 9 9; put x 2 1 9; try end"


def step(value: int) -> str:
    return f"begin; put x 1 0 {value}; end"


def turn(calls: str, *ranks: int, mode: str = "append") -> str:
    """The ranks open the stream, while the others wait."""
    each = f"{mode} s; {calls}; close".split("; ")
    return "".join(f"@{rank} {call};" for call in each for rank in ranks) + "barrier;"


def expect_steps(*values: int) -> None:
    said = adios("read s; all x; close", OpenTimeoutSecs=1)
    expect(said == [*map(str, values), "end"], said)


def test_adios_append_in_turns(lab: Lab) -> None:
    """`Append` goes on after the program's last step, whichever of its ranks put that."""
    lab.up()
    turns = "".join(turn(step(value), value % 2) for value in range(1, 5))
    expect(adios(f"write s; {step(0)}; close; split 1; {turns}", 2) == [], "a turn failed")
    expect_steps(0, 1, 2, 3, 4)


def test_an_append_discards_only_its_own_torn_step(lab: Lab) -> None:
    """Another rank has since put a step of that number, which looks the same."""
    lab.up()
    turns = turn(OVERLAP, 0) + turn("begin; put x 2 0 1; put x 2 1 1; end", 1) + turn(step(2), 0)
    said = adios(f"write s; {step(0)}; close; split 1; {turns}", 2)
    expect(len(said) == 1 and "overlap" in said[0], said)
    said = adios("read s; all x; close")
    expect(said == ["0", "1 1", "2", "end"], said)


def test_other_ranks_follow_the_rewind_of_a_torn_step(lab: Lab) -> None:
    lab.up()
    turns = turn(OVERLAP, 0) + turn(step(1), 0) + turn(step(2), 1)
    said = adios(f"write s; {step(0)}; close; split 1; {turns}", 2)
    expect(len(said) == 1 and "overlap" in said[0], said)
    expect_steps(0, 1, 2)


def test_a_torn_step_goes_alone_if_others_have_followed_it(lab: Lab) -> None:
    lab.up()
    tear = "@0 put x 3 0 9 9; @1 put x 3 1 9 9; @0 try end; @1 try end"
    torn = f"@0 append s; @1 append s; {tear}; @0 close; @1 close; barrier;"
    turns = torn + turn(step(1), 2) + turn(step(2), 0, 1)
    said = adios(f"write s; {step(0)}; close; split 2; {turns}", 3)
    expect(len(said) == 2 and all("overlap" in line for line in said), said)
    expect_steps(0, 1, 2)


def test_adios_failed_append_stays_rewound(lab: Lab) -> None:
    """An `Append` that has discarded a torn step, and then failed, can be repeated."""
    lab.up()
    failing = f"@1 cluster nowhere; try append s; cluster {os.environ['SLUICE_CLUSTER']}"
    calls = f"write s; {step(0)}; {OVERLAP}; close; {failing}; append s; {step(1)}; close"
    said = adios(calls, 2, OpenTimeoutSecs=5)
    assert sum("nowhere" in line for line in said) == 2, said
    expect("failed" not in said, said)
    expect_steps(0, 1)


def test_adios_refused_step_renumbers(lab: Lab) -> None:
    """No later step takes the number of one that was refused before any of it was sent."""
    cluster = lab.up()
    differing = "begin; @0 put x 1 0 8; @1 put x 1 0 9; try end"
    going_on = "try begin; try put x 1 0 2; try end"
    said = adios(f"write s; {step(0)}; {differing}; {going_on}; close", 2)
    expect(any("takes no more" in line for line in said), said)
    expect(cluster.steps() == [0] and not cluster.status()["streams"][0]["closed"], "it went on")
    adios(f"write s; {step(0)}; {differing}; close; append s; {step(1)}; close", 2, FirstStep=0)
    expect_steps(0, 1)


def test_adios_torn_step_forgotten(lab: Lab) -> None:
    """The next `Append` of the ranks that tore a step discards it, also if others join them."""
    cluster = lab.up()
    tear = "@0 put x 3 0 9 9; @1 put x 3 1 9 9; @0 try end; @1 try end; @0 close; @1 close"
    torn = f"write s; {step(0)}; close; split 2; @0 append s; @1 append s; {tear}; barrier;"
    assert len(adios(torn + turn(step(1), 2) + f"split 3; append s; {step(2)}; close", 3)) == 2
    expect(cluster.steps() == [0, 2, 3], cluster.steps())


@pytest.mark.usefixtures("one_run")
def test_adios_first_step_in_turns(lab: Lab) -> None:
    """A program's later `Append` discards nothing, also on ranks that have not opened before."""
    lab.up()
    assert adios(f"split 1; {turn(step(0), 0)} {turn(step(1), 1)}", 2, FirstStep=0) == []
    expect_steps(0, 1)


@pytest.mark.usefixtures("one_run")
def test_a_rank_joins_its_jobs_run_after_a_restart_and_a_torn_step(lab: Lab) -> None:
    """It does so also once the run's steps are read, and their readers hear of no rewind."""
    cluster = lab.up()
    assert adios(f"write s; {step(0)}; {step(9)}; close", 2) == []
    first = turn(step(1), 0) + turn(OVERLAP, 0) + turn(step(2), 0)
    later = f"pause; barrier; {turn(step(3), 1)} {turn(step(4), 0)}"
    writer = Paused(f"split 1; {first} {later}", 2, FirstStep=1, EndOfStream="Close")
    expect_steps(0, 1, 2)
    expect(writer.finish() == [] and cluster.steps() == [3, 4], cluster.steps())
    expect_steps(3, 4)


@pytest.mark.parametrize("name", ["one", None])
def test_a_write_by_other_ranks_of_the_job_spares_unread_steps(lab: Lab, name: str | None) -> None:
    lab.up()
    turns = turn(step(0), 0, mode="write") + turn(step(1), 1, mode="write")
    said = adios(f"split 1; {turns}", 2, FirstStep=0, Run=name, EndOfStream="Close")
    expect(throws(said, "of this run" if name else "sluice run -- COMMAND"), said)
    expect_steps(0)


def test_a_restart_on_some_ranks_is_not_taken_for_a_turn(lab: Lab) -> None:
    """Another job is known by its name, by its first step, or by opening on the same rank."""
    cluster = lab.up()
    for name, rank, first, value in [
        (None, 0, 1, 10),
        (None, 0, 1, 11),
        ("second", 1, 1, 11),
        ("again", 0, 1, 12),
        ("again", 0, 1, 13),
        ("again", 1, 0, 14),
    ]:
        assert adios(f"split 1; {turn(step(value), rank)}", 2, FirstStep=first, Run=name) == []
        expect(cluster.steps() == [first], cluster.steps())
    expect_steps(14)


def test_ranks_that_may_or_may_not_be_of_the_job_are_refused(lab: Lab) -> None:
    """Open MPI's own name for the job counts for nothing."""
    cluster = lab.up()
    turns = f"split 1; {turn(step(0), 0)} {turn(step(1), 1)}"
    said = adios(turns, 2, FirstStep=0, EndOfStream="Close")
    expect(throws(said, "sluice run -- COMMAND"), said)
    expect_steps(0)

    assert adios(f"split 1; {turn(step(2), 0)}", 2, FirstStep=1, Run="named") == []
    restart = f"split 1; {turn(step(3), 1)}"
    expect(throws(adios(restart, 2, FirstStep=1), "sluice run"), "two runs were mixed")
    assert cluster.steps() == [1]
    cluster.sluice("rewind", "s", 1).must()
    assert adios(restart, 2, FirstStep=1) == []
    expect_steps(3)


def test_adios_two_tears_of_one_number(lab: Lab) -> None:
    """`Append` discards the step that some of its ranks tore, whatever the others failed at."""
    lab.up()
    undeclared = turn(f"put {'x' * 300} 1 0 9; try end", 0)
    tear = "@1 put y 3 0 9 9; @2 put y 3 1 9 9; @1 try end; @2 try end"
    torn = f"@1 append s; @2 append s; {tear}; @1 close; @2 close; barrier;"
    last = f"split 3; append s; {step(1)}; close"
    assert len(adios(f"write s; {step(0)}; close; split 1; {undeclared} {torn} {last}", 3)) == 3
    expect_steps(0, 1)


def test_adios_append_after_rewrite_refused(lab: Lab) -> None:
    """`Append` goes on after the steps with which other ranks have begun the stream again."""
    cluster = lab.up()
    turns = turn(step(5), 0, mode="write") + turn(step(6), 1)
    calls = f"write s; {step(0)}; {step(1)}; close; pause; split 1; {turns}"
    writer = Paused(calls, 2, EndOfStream="Close")
    expect_steps(0, 1)
    said = writer.finish()
    expect(said == [] and cluster.steps() == [0, 1], said)


def test_adios_append_rewinds_forgotten_step(lab: Lab) -> None:
    """An `Append` after a failure spares another rank's step, also in a dormant stream."""
    cluster = lab.up()
    turns = turn(f"put {'x' * 300} 1 0 9; try end", 0) + turn(step(1), 1)
    again = f"pause; @0 try append s; {turn(step(2), 0)}"
    writer = Paused(f"write s; {step(0)}; close; split 1; {turns} {again}", 2, EndOfStream="Close")
    expect_steps(0, 1)
    client = cluster.connect()

    def finish(name: str) -> None:
        with client.writer(name) as member:
            member.put(0, filled(1), declaration(1))
        client.reader(name, "g").release(0)

    with ThreadPoolExecutor(32) as pool:  # Each waits for the disks.
        list(pool.map(finish, (f"member-{number}" for number in range(1000))))
    assert "s" not in [stream["name"] for stream in cluster.status()["streams"]]
    said = writer.finish()
    expect(len(said) == 1 and "goes on after it" in said[0], said)
    expect(cluster.steps() == [2], cluster.steps())
