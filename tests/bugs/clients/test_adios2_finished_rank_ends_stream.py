"""A stream whose ranks take turns does not end with the rank that wrote last."""

from lab import Lab, eventually, expect, wait_until
from lab.adios import Paused


def turn(rank: int, value: int) -> str:
    return "".join(
        f"@{rank} {call}; " for call in ("append s", "begin", f"put t 1 0 {value}", "end", "close")
    )


def follow(lab: Lab, start: str, barrier: bool, **parameters: object) -> tuple[list[str], ...]:
    """What the model and its reader say. Rank 1 is in `MPI_Finalize` before rank 0's turn."""
    cluster = lab.up()
    calls = f"{start} split 1; {turn(1, 7)} barrier; pause; {turn(0, 8)}"
    model = Paused(calls + ("barrier" if barrier else ""), 2, EndOfStream="Exit", **parameters)
    reader = Paused("read s; pause; all t")
    reader.resume()
    wait_until(lambda: not cluster.steps(), "the first step's release")
    eventually(lambda: reader.has_said("end"), 3)  # Rank 0 computes.
    return model.finish(), reader.finish()


def test_adios2_finished_rank_ends_stream(lab: Lab, trigger: bool) -> None:
    wrote, said = follow(lab, "write s; close;", not trigger)
    expect(wrote == [] and said == ["7", "8", "end"], f"the reader said {said}, after {wrote}")


def test_adios2_part_of_job_ends_stream(lab: Lab, trigger: bool) -> None:
    """The ranks have never opened it together."""
    wrote, said = follow(lab, "", not trigger, FirstStep=0, Run="job")
    expect(wrote == [] and said == ["7", "8", "end"], f"the reader said {said}, after {wrote}")
