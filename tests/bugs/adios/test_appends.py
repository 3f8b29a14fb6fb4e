"""ADIOS2 programs that append after an error, or whose ranks take turns to append."""

import os

from lab import Lab, expect, open_bug
from lab.adios import adios

OVERLAP = "begin; put x 2 0 9 9; put x 2 1 9; try end"


def step(value: int) -> str:
    return f"begin; put x 1 0 {value}; end"


def turn(calls: str, *ranks: int) -> str:
    """The ranks append, while the others wait."""
    each = f"append s; {calls}; close".split("; ")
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


@open_bug("adios_first_step_in_turns")
def test_adios_first_step_in_turns(lab: Lab) -> None:
    """A program's later `Append` discards nothing, also on ranks that have not opened before."""
    lab.up()
    assert adios(f"split 1; {turn(step(0), 0)} {turn(step(1), 1)}", 2, FirstStep=0) == []
    expect_steps(0, 1)


def test_adios_torn_step_forgotten(lab: Lab) -> None:
    """The next `Append` of the ranks that tore a step discards it, also if others join them."""
    cluster = lab.up()
    tear = "@0 put x 3 0 9 9; @1 put x 3 1 9 9; @0 try end; @1 try end; @0 close; @1 close"
    torn = f"write s; {step(0)}; close; split 2; @0 append s; @1 append s; {tear}; barrier;"
    assert len(adios(torn + turn(step(1), 2) + f"split 3; append s; {step(2)}; close", 3)) == 2
    expect(cluster.steps() == [0, 2, 3], cluster.steps())
