"""A program is told if a script reads and releases its consumer's steps."""

import sys

import pytest

from lab import SLUICE, Lab, error_of, expect, run


def test_script_takes_running_readers_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    for number in range(4):
        cluster.put(number, b"x")
    cluster.sluice("close", "s").must()
    reader, seen = cluster.connect().reader("s", "consumers"), [0]
    reader.next().release()
    for _ in range(2 if trigger else 0):
        number = int(cluster.sluice("next", "s", "--consumer", 0).must().out)
        cluster.sluice("get", "s", number, "--consumer", 0, "-o", f"step{number}").must()
        cluster.sluice("release", "s", number, "--consumer", 0).must()

    def read() -> None:
        for step in reader:
            seen.append(step.number)
            step.release()

    expect(
        error_of(read) or seen == [0, 1, 2, 3], f"the program ended cleanly with the steps {seen}"
    )


def test_program_takes_scripts_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    for number in range(3):
        cluster.put(number, b"x")
    assert cluster.gives(0, b"x")
    cluster.release(0).must()
    if trigger:
        cluster.connect().reader("s", "consumers").next().release()
    got = cluster.sluice("next", "s", "--consumer", 0)
    expect("sluice confirm" in str(got) if trigger else int(got.out) == 1, got)
    expect((got.code != 0) == trigger, got)


def test_a_script_may_hand_its_consumer_to_a_program_and_go_on(lab: Lab) -> None:
    """It makes the calls of the test above, and says that it knows."""
    cluster = lab.up("--nodes", 3)
    for number in range(3):
        cluster.put(number, b"x")
    program = 'import sluice; sluice.connect().reader("s", "consumers").next().release()'
    script = f"""
        {SLUICE} get s 0 --consumer 0 -o first && {SLUICE} release s 0 --consumer 0 &&
        {sys.executable} -c '{program}' &&
        {SLUICE} confirm s --consumer 0 && {SLUICE} next s --consumer 0
    """
    got = run("sh", "-c", script, env={"SLURM_JOB_ID": "7"})
    expect(got.code == 0 and int(got.out) == 2, got)


def test_a_script_may_run_a_program_on_each_step(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    for number in range(5):
        cluster.put(number, b"x")
    client = cluster.connect()
    for number in range(3):
        got = cluster.sluice("next", "s", "--consumer", 0)
        expect(got.code == 0 and int(got.out) == number, got)
        client.reader("s", "consumers").open(number).release()

    # A step that only a program had dropped is still one that the script lacks.
    client.reader("s", "consumers").open(3).unpin()
    client.reader("s", "consumers").open(3).release()
    got = cluster.sluice("next", "s", "--consumer", 0)
    expect(got.code != 0 and "sluice confirm" in str(got), got)


def test_second_reader_takes_lower_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    for number in range(5):
        cluster.put(number, b"x")
    cluster.sluice("close", "s").must()
    first, seen = cluster.connect().reader("s", "consumers"), [0, 4]
    for number in seen:
        first.open(number).release()
    if trigger:
        for step in cluster.connect().reader("s", "consumers"):
            step.release()

    def read() -> None:
        for step in first:
            seen.append(step.number)
            step.release()

    expect(error_of(read) or len(seen) == 5, f"the first ended cleanly with the steps {seen}")


@pytest.mark.parametrize("releases_first", [False, True])
def test_second_reader_takes_step_below_many_open_ones(lab: Lab, releases_first: bool) -> None:
    """The first reader's own releases then push the other's out of the stream's record."""
    cluster = lab.up("--nodes", 3)
    for number in range(12):
        cluster.put(number, b"x")
    cluster.sluice("close", "s").must()
    first = cluster.connect().reader("s", "consumers")
    held = [first.open(number) for number in range(11, 0, -1)]
    cluster.connect().reader("s", "consumers").open(0).release()
    for step in held if releases_first else ():
        step.release()
    error = error_of(first.next)
    expect("another reader" in str(error) and "step 0" in str(error), error)


def test_other_readers_may_release_the_steps_that_a_reader_has_had(lab: Lab) -> None:
    """As a pool does, in any order. So may a predecessor whose release comes late."""
    cluster = lab.up("--nodes", 3)
    for number in range(20):
        cluster.put(number, b"x")
    cluster.sluice("close", "s").must()
    client = cluster.connect()
    predecessor = client.reader("s", "consumers")
    late = predecessor.open(1)
    predecessor.open(19).release()
    main, seen = client.reader("s", "consumers"), []
    for step in main:
        seen.append(step.number)
        if step.number == 0:
            late.release()
        step.unpin()
        for number in reversed(seen[-6:] if len(seen) % 6 == 0 else []):
            client.reader("s", "consumers").open(number).release()
    expect(seen == [0, *range(2, 19)], seen)
