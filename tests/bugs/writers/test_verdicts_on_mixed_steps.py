"""Steps that two unnamed copies may have mixed are withheld, and sound ones are served."""

from lab import Lab, declaration, error_of, expect, filled, wait_until
from lab.lab import Rank

RANK = """
    writer, halves = client.writer("s", {rank}), declaration(2, participants=2)
    print()
    for step in sys.stdin:
        try:
            writer.put(int(step), filled(1, {value}), halves, start=({rank},))
            print("ok")
        except sluice.SluiceError as error:
            print(type(error).__name__)
"""


def start(lab: Lab, rank: int, value: int) -> Rank:
    return lab.rank(RANK.format(rank=rank, value=value))


def put(rank: Rank, step: int) -> str:
    rank.stdin.write(b"%d\n" % step)
    rank.stdin.flush()
    return rank.stdout.readline().decode().strip()


def test_rewind_to_checkpoint_serves_mixed_step(lab: Lab, trigger: bool) -> None:
    """Promise: withheld steps are served only after a rewind past the last (docs/runs.md).

    Trigger: steps 0 and 1 are withheld, and the stream is rewound to 1, as that step's error
    advises, or as a restart from a checkpoint does. That vouches for nothing.
    """
    client = lab.up("--nodes", 3).connect()
    ranks = [start(lab, 0, value=1), start(lab, 1, value=2)]
    assert [put(rank, step) for step in (0, 1) for rank in ranks] == ["ok"] * 4
    newcomer = start(lab, 0, value=2)
    assert put(newcomer, 0) == "ConflictError"
    assert put(ranks[0], 2) == "FencedError"
    observer = client.observer("s")
    wait_until(lambda: error_of(lambda: observer.open(0)), "the steps to be withheld")

    client.rewind("s", 1 if trigger else 0)
    read: list[int] = []
    error_of(lambda: read.extend(client.reader("s", "g", timeout=2).next()["a"][:].tolist()))
    expect(not read, f"step 0 holds the values of copies {read}")


def test_old_conflict_withholds_sound_backlog(lab: Lab, trigger: bool) -> None:
    """Promise: steps are withheld only if the second of two copies put other values (docs/runs.md).

    Trigger: a rank is killed and restarted. Its repeat of its last step differs, and it goes on
    after that `conflict`. Any time later another rank is replaced, and its old process wakes.
    """
    client = lab.up("--nodes", 3).connect()
    old = [start(lab, 0, value=1), start(lab, 1, value=1)]
    assert [put(rank, 0) for rank in old] == ["ok"] * 2
    reader = client.reader("s", "g", timeout=5)
    reader.next().release()
    old[0].kill()
    restarted, halves = client.writer("s", 0), declaration(2, participants=2)
    repeat = filled(1, 2 if trigger else 1)
    assert bool(error_of(lambda: restarted.put(0, repeat, halves, start=(0,)))) == trigger
    for step in range(1, 20):
        restarted.put(step, filled(1), halves, start=(0,))
        assert put(old[1], step) == "ok"

    replacement = start(lab, 1, value=1)
    assert put(old[1], 20) == "FencedError"
    assert put(replacement, 20) == "ok"
    error = error_of(reader.next)
    expect(error is None, error)
