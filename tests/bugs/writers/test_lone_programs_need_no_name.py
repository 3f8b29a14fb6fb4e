"""A program that fills its steps alone needs no name, and goes on where it has died."""

from pathlib import Path

import pytest

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import ConflictError

PROGRAM = """
    writers = [client.writer("s", rank) for rank in range(3)]
    for rank in {ranks}:
        writers[rank].put(0, filled(1, rank), declaration(3, participants=3), start=(rank,))
    print()
    input()
    error_of(lambda: writers[0].put(1, filled(1), declaration(1)))
"""


@pytest.mark.parametrize("again", [[2, 1], [0, 1, 2], [1, 0, 2]])
def test_a_process_with_many_ranks_resumes(lab: Lab, again: list[int]) -> None:
    client = lab.up("--nodes", 3).connect()
    lab.rank(PROGRAM.format(ranks=[0])).kill()
    lab.rank(PROGRAM.format(ranks=again))
    expect(client.reader("s", "g").next()["a"][:].tolist() == [0, 1, 2], "it has other values")


def test_a_second_copy_does_not_resume_a_live_one(lab: Lab) -> None:
    client = lab.up("--nodes", 3).connect()
    first = lab.rank(PROGRAM.format(ranks=[0]))
    writers = [client.writer("s", rank) for rank in range(3)]
    assert b"FencedError" in first.communicate(b"\n")[0]
    error = error_of(lambda: writers[1].put(0, filled(1), start=(1,)))
    expect(isinstance(error, ConflictError), error)


def test_a_forked_child_is_another_process(lab: Lab) -> None:
    lab.up("--nodes", 3)
    parent = lab.rank("""
        halves = declaration(2, participants=2)
        client.writer("s", 0).put(0, filled(1), halves)
        print()
        if os.fork() == 0:
            writer = sluice.connect().writer("s", 1)
            print(error_of(lambda: writer.put(0, filled(1), halves, start=(1,))))
            os._exit(0)
        os.wait()
    """)
    expect(b"needs a run's name" in parent.stdout.readline(), "the child has put a part")


def test_a_rank_is_refused_before_any_put_if_another_has_opened_since(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    writer = cluster.connect().writer("s", 0)
    lab.rank("writer = client.writer('s', 1); print(); input()")
    error = error_of(lambda: writer.put(0, filled(1), declaration(2, participants=2)))
    expect("sluice run -- COMMAND" in str(error), error)


@pytest.mark.parametrize(
    ("participants", "options", "alone"), [(1, [], True), (1, ["--no-seal"], False), (2, [], False)]
)
def test_an_unnamed_script_puts_only_whole_steps(
    lab: Lab, participants: int, options: list[str], alone: bool
) -> None:
    cluster = lab.up("--nodes", 3)
    size = "--bytes", 1, "--participants", participants, "--consumers", 1
    cluster.sluice("declare", "s", 0, *size).must()
    put = cluster.sluice(
        "put", "s", 0, "--participant", 0, "--offset", 0, *options, "-", stdin=b"x"
    )
    expect(put.code == 0 if alone else "sluice run -- COMMAND" in put.err, put)


@pytest.mark.parametrize("cut_short", [False, True])
def test_an_unnamed_script_puts_a_file(lab: Lab, cut_short: bool) -> None:
    """It seals by a second put, once it has seen that the file is unchanged."""
    cluster = lab.up("--nodes", 3)
    cluster.sluice("declare", "s", 0, "--bytes", 1, "--participants", 1, "--consumers", 1).must()
    Path("file").write_bytes(b"x")
    put = "put", "s", 0, "--participant", 0, "--offset", 0, "file"
    if cut_short:
        cluster.sluice(*put, "--no-seal", "--run", "killed").must()
    outcome = cluster.sluice(*put)
    expect(outcome.code == 0 and cluster.gives(0, b"x"), outcome)
