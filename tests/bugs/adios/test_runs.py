"""ADIOS2 programs that open a stream again, stop early, restart, or lose their cluster."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import sluice
from lab import Lab, expect
from lab.adios import Paused, adios, throws


def steps(*values: int) -> str:
    return "".join(f"begin; put x 1 0 {value}; end;" for value in values)


def write(*values: int, first: int | None = None) -> None:
    if first is None:
        assert adios(f"write s; {steps(*values)} close") == []
    else:
        assert adios(f"append s; {steps(*values)} close", FirstStep=first) == []


def read(count: int) -> str:
    return "begin; get x; end;" * count


def test_adios_reopen_discards(lab: Lab) -> None:
    """A program's later `Open` of a stream discards nothing, whatever `FirstStep` says."""
    cluster = lab.up()
    outputs = f"write s; {steps(0)} close; append s; {steps(1)} close; append s; {steps(2)} close"
    assert adios(outputs, 2, FirstStep=0) == []
    expect(adios("read s; all x; close") == ["0", "1", "2", "end"], "steps are gone")
    expect(adios(outputs) == [], "Append needs FirstStep")
    said = adios(f"write s; {steps(7)} close; write s; {steps(8)} close", FirstStep=3)
    expect(throws(said, "of this run") and cluster.steps() == [0, 1, 2, 3], said)


def test_an_append_does_not_join_a_later_run(lab: Lab) -> None:
    lab.up()
    old = Paused(f"write s; {steps(0)} close; pause; append s; {steps(1)} close")
    write(10, first=0)
    said = old.finish()
    expect(throws(said, "rewound") and adios("read s; all x; close") == ["10", "end"], said)


def test_k17_adios_open_discards_new_step(lab: Lab) -> None:
    """A step that an earlier run puts as a new writer opens is either refused or kept."""
    cluster = lab.up()
    streams = [f"s{index}" for index in range(150)]
    new = Paused("".join(f"pause; try-write {stream};" for stream in streams) + "pause")
    one = sluice.Declaration([sluice.Array("x", "f8", 1)], consumers={"adios2": 1})
    acknowledged = set()
    put_first, open_first = 0, 1  # The other rounds are races.
    with cluster.connect() as client:
        for index, stream in enumerate(streams):
            old = client.writer(stream)
            if index != put_first:
                new.resume()
            if index == open_first:
                new.await_pause(index + 2)
            time.sleep(index % 50 * 1e-4)
            with contextlib.suppress(sluice.errors.RewoundError):
                old.put(0, {"x": np.ones(1)}, one)
                acknowledged.add(stream)
            if index == put_first:
                new.resume()
            new.await_pause(index + 2)
    assert new.finish() == []
    kept = {step["stream"] for step in cluster.status()["buffers"]}
    expect(streams[put_first] in acknowledged, "a put was refused before the new writer came")
    expect(streams[open_first] not in acknowledged, "the earlier run could still put")
    expect(acknowledged <= kept, f"the steps of {acknowledged - kept} are gone")


def test_adios_close_frees_unread(lab: Lab) -> None:
    """Only `EndStep` releases a step."""
    lab.up()
    write(0, 1, 2)
    assert adios(f"read s; {read(1)} begin; close", 2) == ["0"]
    expect(adios("read s; all x; close") == ["1", "2", "end"], "step 1 is gone")


def test_adios_open_unseen(lab: Lab) -> None:
    """A writer's run begins in `Open`, however long its first step takes."""
    lab.up()
    write(0)
    said = adios("write s; between")
    expect(said[0].startswith("exception") and throws(said, "FirstStep"), said)
    assert adios("read s; all x; close") == ["0", "end"]
    writer = Paused(f"write s; pause; {steps(10)} close")
    reader = Paused("read s; not-ready; pause; all x; close", OpenTimeoutSecs=0)
    assert writer.finish() == []
    expect(reader.before == ["1"] and reader.finish() == ["10", "end"], "the reader saw an end")


def test_adios_append_kills_reader(lab: Lab) -> None:
    """A rewind that discards nothing that the group has reached is no news."""
    lab.up()
    write(0, 1)
    lagging = Paused(f"read s; {read(1)} pause; all x; close", 2)
    write(2, first=2)
    expect(lagging.finish() == ["1", "2", "end"], "the lagging reader failed")
    early = Paused("read s; not-ready; pause; all x; close", 2)
    write(3, first=3)
    expect(early.finish() == ["3", "end"], "the reader that started first failed")
    write(10, first=0)
    write(11, first=1)
    expect(adios("read s; all x; close") == ["10", "11", "end"], "the next run's reader failed")


def test_adios_restart_unnoticed(lab: Lab) -> None:
    """A group is told once of a rewind into what it has read, whether or not it is running."""
    lab.up()
    write(0, 1, 2)
    assert adios(f"read s; {read(2)} close") == ["0", "1"]
    write(11, 12, first=1)
    expect(throws(adios("read s; all x; close", 2), "rewound to step 1"), "not told afterwards")
    running = Paused(f"read s; {read(2)} pause; all x; close", 2)
    assert running.before == ["11", "12"]
    write(22, first=2)
    expect(throws(running.finish(), "rewound to step 2"), "not told while it ran")
    assert adios("read s; all x; close") == ["22", "end"]
    waiting = Paused("read s; not-ready; pause; all x; close")
    write(32, first=2)
    expect(throws(waiting.finish(), "rewound to step 2"), "not told before its first step")


def test_adios_reader_never_recovers(lab: Lab) -> None:
    """A reader that ends on the news of a loss gets past it in its next run."""
    cluster = lab.up("--flash", "64MiB")
    write(0)
    cluster.reboot()
    expect(throws(adios("read s; all x; close"), "lost"), "the reader was not told")
    seen = adios("read s; not-ready", OpenTimeoutSecs=0)
    expect(not throws(seen, "lost"), seen)


def test_k36_adios2_hangs_on_dead_cluster(lab: Lab) -> None:
    """Calls wait for room and for a writer without end, but not for the cluster."""
    cluster = lab.up()
    writer = Paused(f"write s; {steps(0, 1)} pause; {steps(2)} close", OpenTimeoutSecs=5)
    in_step = Paused("read s; begin; pause; get x", OpenTimeoutSecs=5)
    waiting = Paused("read t; pause; begin", OpenTimeoutSecs=5)
    cluster.kill()
    with ThreadPoolExecutor(3) as pool:
        for said in pool.map(Paused.finish, (writer, in_step, waiting)):
            expect(throws(said, "sluice: "), said)


@pytest.mark.parametrize("values", [(11,), (11, 12)])
def test_adios_late_rank_swallows_rewind(lab: Lab, values: tuple[int, ...]) -> None:
    """A reader hears of a rewind that comes when only its rank 0 has opened the next step."""
    cluster = lab.up()
    write(0, 1, 2)
    reader = Paused(f"read s; {read(2)} pause; @1 await-file go; try begin; all x; close", 2)
    reader.resume()
    cluster.await_status(lambda now: [each["state"] for each in now["buffers"]] == ["reading"])
    write(*values, first=1)
    Path("go").touch()
    said = reader.finish()
    expect(sum("rewound to step 1" in line for line in said) == 2, f"not all were told: {said}")
    expect([line for line in said if "caught" not in line] == [*map(str, values), "end"], said)


def test_a_late_rank_leaves_the_news_of_a_loss_in_order(lab: Lab) -> None:
    """Every rank hears once of the loss, and once of the rewind that followed it."""
    cluster = lab.up()
    write(0, 1)
    calls = f"read s; {read(1)} pause; @1 await-file go; try begin; try begin; all x; close"
    reader = Paused(calls, 2)
    reader.resume()
    cluster.await_status(lambda now: [each["state"] for each in now["buffers"]] == ["reading"])
    cluster.reboot()
    write(11, first=1)
    Path("go").touch()
    said = reader.finish()
    for news in ("was lost", "rewound to step 1"):
        expect(sum(news in line for line in said) == 2, f"not all were told once: {said}")
    expect([line for line in said if "caught" not in line] == ["11", "end"], said)
