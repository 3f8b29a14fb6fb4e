"""What the readers of an ADIOS2 model hear when it fails, or only seems to have ended."""

import pytest

from lab import Lab, eventually, expect, open_bug, wait_until
from lab.adios import PLUGIN, PREFIX, Paused, adios, throws

OUTPUT = "write s; begin; put t 1 0 7; end; close"


def on(rank: int, calls: str) -> str:
    return "".join(f"@{rank} {call};" for call in calls.split(";"))


def test_adios2_close_pads_first_output(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    wrote = adios(f"write s; put t 4 0 1 2; {'' if trigger else 'put t 4 2 3 4;'} close")
    if trigger and throws(wrote, "call BeginStep and EndStep"):
        assert not cluster.steps()
        return
    read = cluster.connect().observer("s").open(0)["t"][:].tolist()
    expect(read == [1, 2, 3, 4], f"half an output reads as {read}")


def test_adios2_exit_with_error_ends_stream(lab: Lab, trigger: bool) -> None:
    lab.up()
    end = "fail" if trigger else "crash"
    adios(f"write s; begin; put t 1 0 7; end; close; {end}", EndOfStream="Exit")
    said = adios("read s; all t")
    assert said[0] == "7"
    expect(throws(said, ""), f"after the model's exit code 1, its reader said {said}")


@pytest.mark.parametrize("ranks", [1, 2])
def test_adios2_finalize_in_failing_exit_ends_stream(lab: Lab, trigger: bool, ranks: int) -> None:
    lab.up()
    handler = "finalize-at-exit;" if trigger else ""
    adios(f"{handler} split 1; {on(0, OUTPUT)} @0 fail", ranks, EndOfStream="Exit")
    said = adios("read s; all t")
    assert said[0] == "7"
    expect(throws(said, ""), f"after the model's exit code 1, its reader said {said}")


def test_adios2_failure_after_finalize_ends_stream(lab: Lab, trigger: bool) -> None:
    """As Fortran's `call MPI_Finalize(error); stop 1`."""
    lab.up()
    adios(f"{OUTPUT}; {'finalize;' if trigger else ''} fail", 2)
    said = adios("read s; all t")
    assert said[0] == "7"
    expect(throws(said, ""), f"after the model's exit code 1, its reader said {said}")


def test_a_stream_ends_for_a_reader_that_shares_its_writers_finalize(lab: Lab) -> None:
    lab.up()
    said = adios(f"split 1; {on(1, OUTPUT)} {on(0, 'read s; all t; close')}", 2)
    assert said == ["7", "end"]


def test_adios2_part_of_job_fails_after_finalize(lab: Lab) -> None:
    lab.up()
    adios(f"split 1; {on(1, OUTPUT)} finalize; fail", 2)
    said = adios("read s; all t")
    assert said[0] == "7"
    expect(throws(said, ""), f"after the model's exit code 1, its reader said {said}")


@open_bug("adios2_part_of_job_ends_stream")
def test_adios2_reader_of_the_job_misses_its_failure(lab: Lab, trigger: bool) -> None:
    """The reader must end before `MPI_Finalize` does, and the exit code comes after that."""
    cluster = lab.up()
    read = on(0, "read s; all t; close") if trigger else ""
    assert "failed" in adios(f"split 1; {on(1, OUTPUT)} {read} finalize; fail", 2)
    expect(not cluster.status()["streams"][0]["closed"], "the stream ended cleanly")


def test_a_stream_ends_for_a_reader_that_begins_in_its_writers_finalize(lab: Lab) -> None:
    cluster = lab.up()
    job = Paused(f"split 1; {on(1, OUTPUT)} pause; {on(0, 'read s; all t; close')}", 2)
    assert eventually(lambda: cluster.steps() == [0])
    expect(not eventually(lambda: cluster.status()["streams"][0]["closed"], 1), "it has ended")
    assert job.finish() == ["7", "end"]


def test_adios2_first_close_ends_reader(lab: Lab, trigger: bool) -> None:
    """Until it appends, the model's calls are those of one that has finished the stream."""
    cluster = lab.up()
    first, second = (f"begin; put t 1 0 {n}; end; close" for n in range(2))
    if trigger:
        said = adios(f"write s; {first}", 2, EndOfStream=None)
        expect(throws(said, "needs the parameter EndOfStream"), "the plugin guessed the end")
        assert not cluster.status()["streams"]

    model = Paused(f"write s; {first}; pause; append s; {second}", EndOfStream="Exit")
    reader = Paused("read s; pause; all t; close", EndOfStream=None)
    reader.resume()
    wait_until(lambda: not cluster.steps(), "the first output to be read")
    assert not cluster.status()["streams"][0]["closed"]
    assert model.finish() == []
    expect(reader.finish() == ["0", "1", "end"], "the reader ended before the second output")


@pytest.mark.parametrize(
    "wait",
    [
        "client.observer('s', timeout=None).open(1)",
        "client.reader('s', 'adios2', timeout=None).open(1)",
        "client.reader('s', 'other', timeout=None).next()",
        "client.any_of([client.reader('s', 'other')], timeout=None).next()",
        "poll(client.reader('s', 'other', timeout=0))",
    ],
    ids=["observer", "numbered", "next", "any", "poll"],
)
def test_reader_without_a_step_hangs_finalize(lab: Lab, wait: str) -> None:
    """It has MPI, so it may be the rank that the writer waits for. It began before the stream."""
    if not (PLUGIN / "adios2_calls").exists():
        pytest.skip("the ADIOS2 plugin is not built")
    cluster = lab.up()
    reader = lab.rank(f"""
        import contextlib, ctypes, threading
        ctypes.CDLL("{PREFIX}/lib/libmpi.so")
        def poll(reader):
            while True:
                with contextlib.suppress(sluice.errors.NotYetError):
                    return reader.next()
                time.sleep(0.05)
        threading.Timer(0.2, print).start()
        print(error_of(lambda: {wait}))
    """)
    job = Paused(f"split 1; {on(1, OUTPUT)} pause", 2)
    assert eventually(lambda: cluster.steps() == [0])
    expect(eventually(lambda: reader.poll() is not None), "the reader still waits")
    said = reader.stdout.read()
    expect(b"the stream was closed" in said, said)
    assert job.finish() == []
