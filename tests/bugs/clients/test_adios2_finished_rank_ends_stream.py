"""If the rank that wrote last ends a stream early, the next `Append` says so."""

from lab import Lab, expect, wait_until
from lab.adios import Paused, throws


def turn(rank: int, value: int) -> str:
    return "".join(
        f"@{rank} {call}; " for call in ("append s", "begin", f"put t 1 0 {value}", "end", "close")
    )


def test_adios2_finished_rank_ends_stream(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    calls = f"write s; close; split 1; {turn(1, 7)} barrier; pause; {turn(0, 8)}"
    calls += "" if trigger else "barrier"
    model = Paused(calls, 2, EndOfStream="Exit")
    reader = Paused("read s; pause; all t")
    reader.resume()
    wait_until(lambda: not cluster.steps(), "the first step's release")
    if trigger:
        reader.await_line("end")
    wrote = model.finish()
    said = reader.finish()
    expect(
        said == ["7", "8", "end"] or (trigger and throws(wrote, "barrier")),
        f"the reader said {said}, and {cluster.steps()} is unread",
    )
