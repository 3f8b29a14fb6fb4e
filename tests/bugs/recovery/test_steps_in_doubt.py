"""No reader gets a step untold that the lost voters may have ended (docs/guarantees.md)."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray

import sluice
from lab import Cluster, Lab, expect
from lab.adios import adios
from lab.commands import BUILD
from sluice.errors import DataLostError, RewoundError

LAYOUT = sluice.Declaration([sluice.Array("a", "float64", 2, dims="x")], consumers={"g": 1})


def put_two(cluster: Cluster) -> None:
    cluster.sluice("subscribe", "s", "pool").must()
    cluster.sluice("subscribe", "s", "pack").must()
    with cluster.connect().writer("s") as model:
        for step in range(2):
            model.put(step, {"a": np.full(2, step + 1.0)}, LAYOUT)


def in_doubt(lab: Lab, fill: Callable[[Cluster], object]) -> Cluster:
    cluster = lab.nodes(3, init=["--data-fragments", 1, "--parity", 2])
    cluster.start_all()
    fill(cluster)
    cluster.await_protected()
    cluster.wipe(0, 1)
    cluster.sluice("recover", "--accept-loss", "--gone", "0,1").must()
    cluster.start(3)
    cluster.start(4)
    cluster.await_protected(3)
    return cluster


def moved(lab: Lab, old: Cluster, name: str = "new") -> Cluster:
    assert "Exported" in old.sluice("export", "--to", f"{name}.saved").text
    new = lab.up("--nodes", 3, name=name)
    assert "Imported" in new.sluice("import", "--from", f"{name}.saved").text
    return new


def is_told_once(take: Callable[[], sluice.Step]) -> bool:
    try:
        take()
    except DataLostError as error:
        step = take()
        return "doubt" in str(error) and step["a"][0] == step.number + 1
    return False


@pytest.mark.parametrize("imports", [0, 1, 2])
def test_import_drops_doubt(lab: Lab, imports: int) -> None:
    cluster = in_doubt(lab, put_two)
    for number in range(imports):
        cluster = moved(lab, cluster, f"new{number}")
    client = cluster.connect()
    assert cluster.status()["steps_in_doubt"] == 2

    by_number, observer = client.reader("s", "g"), client.observer("s")
    expect(is_told_once(lambda: by_number.open(0)), "an open by number")
    expect(is_told_once(lambda: observer.open(0)), "an observer")
    expect(observer.open(1)["a"][0] == 2, "it is told once for all steps")
    expect(is_told_once(client.observer("s").latest), "the latest step")
    expect(is_told_once(client.reader("s", "g").next), "a consumer")
    workers = [client.worker("s", "pool") for _ in range(2)]
    expect(all(is_told_once(worker.next) for worker in workers), "each worker")

    def ncdump() -> tuple[int, str]:
        dump = cluster.sluice("run", "--netcdf", "--", "ncdump", "sluice:s")
        return dump.code, dump.text + dump.err

    def values() -> list[float]:
        with xarray.open_dataset("s", engine="sluice", cluster=cluster.file) as stream:
            return list(stream.a.values[:, 0])

    has_netcdf = (BUILD / "lib/libsluice_netcdf.so").exists()
    with pytest.raises(DataLostError, match=r"in doubt.*sluice forget"):
        values()
    if has_netcdf:
        code, said = ncdump()
        expect(code != 0 and "in doubt" in said and "2, 2" not in said, said)
    got = cluster.sluice("get", "s", 0, "--observe", "-o", "-")
    expect(got.code == 6 and not got.out, got)

    cluster.sluice("forget").must()
    if imports:
        cluster.sluice("import", "--from", f"new{imports - 1}.saved")
    assert cluster.status()["steps_in_doubt"] == 0
    assert values() == [1, 2]
    assert not has_netcdf or "2, 2" in ncdump()[1]


def test_stream_with_a_history_takes_the_doubt_without_the_loss(lab: Lab) -> None:
    def fill(cluster: Cluster) -> None:
        cluster.sluice("subscribe", "s", "pool").must()
        with cluster.connect().writer("s", first_step=1) as model:
            model.put(1, {"a": np.full(2, 2.0)}, LAYOUT)

    in_doubt(lab, fill).sluice("export", "--to", "saved")
    new = lab.up("--nodes", 3, name="new")
    new.sluice("subscribe", "s", "pool").must()
    client = new.connect()
    with client.writer("s") as model:
        model.put(0, {"a": np.ones(2)}, LAYOUT)
    assert "in doubt" in new.sluice("import", "--from", "saved", "--skip-gaps").text
    reader = client.reader("s", "g")
    reader.next().release()
    expect(is_told_once(reader.next), "a consumer")
    worker = client.worker("s", "pool", max_deliveries=1)
    worker.next().release()
    expect(is_told_once(worker.next), "a worker")


@pytest.mark.parametrize("imports", [False, True])
def test_work_needs_forget(lab: Lab, imports: bool) -> None:
    cluster = in_doubt(lab, put_two)
    if imports:
        cluster = moved(lab, cluster)
    attempt = int(cluster.sluice("rewind", "s", 2).must().out)
    cluster.sluice("close", "s", "--attempt", attempt).must()
    script = f"{cluster.program} get s $SLUICE_STEP --observe --array a -o got$SLUICE_STEP"

    def work() -> int:
        return cluster.sluice("work", "s", "pack", "--", "sh", "-c", script).code

    assert [work(), work()] == [6, 6]
    assert not Path("got0").exists()
    confirm = ("confirm", "s", "--group", "pack", "--consumer", 0)
    cluster.sluice(*confirm).must()
    assert work() == 5  # The rewind.
    cluster.sluice(*confirm).must()
    expect(work() == 0 and Path("got1").exists(), "the confirmation does not count")
    assert cluster.status()["steps_in_doubt"] == 2


@pytest.mark.parametrize("imports", [False, True])
def test_adios2_readers_hear_of_the_doubt(lab: Lab, imports: bool) -> None:
    def fill(cluster: Cluster) -> None:
        steps = "begin; put a 2 0 1 1; end; begin; put a 2 0 2 2; end"
        assert adios(f"cluster {cluster.file}; write s; {steps}; close") == []

    cluster = in_doubt(lab, fill)
    if imports:
        cluster = moved(lab, cluster)
    steps = "try begin; begin; get a; end; begin; get a; end"
    said = adios(f"cluster {cluster.file}; read s; {steps}; close", ranks=3)
    expect(sum("in doubt" in line for line in said) == 3, said)
    expect([line for line in said if "caught" not in line] == ["1 1", "2 2"], said)


def test_waiting_readers_hear_only_of_the_loss(lab: Lab) -> None:
    """The import brings the stream's record, which wakes them, before its first step."""

    def news_before_a_step(reader: sluice.Reader) -> str:
        news = ""
        for _ in range(9):
            try:
                reader.next()
                break
            except DataLostError as error:
                news += str(error)
        return news

    in_doubt(lab, put_two).sluice("export", "--to", "saved")
    new = lab.up("--nodes", 3, name="new")
    client = new.connect()
    with ThreadPoolExecutor() as pool:
        heard = pool.map(news_before_a_step, [client.reader("s", "g"), client.worker("s", "pool")])
        assert "in doubt" in new.sluice("import", "--from", "saved").text
        for news in heard:
            expect("in doubt" in news, news)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_reader_hears_once_of_a_rewind_that_leaps(lab: Lab, restarts: bool) -> None:
    cluster = in_doubt(lab, put_two)
    client = cluster.connect()
    reader = client.reader("s", "g")
    with pytest.raises(DataLostError):
        reader.next()
    for _ in range(2):
        reader.next().release()
    assert int(cluster.sluice("rewind", "s", 1).must().out) >= 10_000
    with client.writer("s") as model:
        for step in 1, 2:
            model.put(step, {"a": np.full(2, step + 10.0)}, LAYOUT)
    with pytest.raises(RewoundError):
        reader.next()
    for step in 1, 2:
        with reader.next() as got:
            expect(got["a"][0] == step + 10, f"step {step} is of the old attempt")
            got.release()
        if restarts:
            reader = cluster.connect().reader("s", "g")
