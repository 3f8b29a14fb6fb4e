"""What the readers of an ADIOS2 model hear when it fails, or only seems to have ended."""

from lab import Lab, expect, wait_until
from lab.adios import Paused, adios, throws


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


def test_adios2_finalize_in_failing_exit_ends_stream(lab: Lab, trigger: bool) -> None:
    lab.up()
    handler = "finalize-at-exit;" if trigger else ""
    adios(f"{handler} write s; begin; put t 1 0 7; end; close; fail", EndOfStream="Exit")
    said = adios("read s; all t")
    assert said[0] == "7"
    expect(throws(said, ""), f"after the model's exit code 1, its reader said {said}")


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
