"""Of two SST reader programs that were moved to Sluice as the manual says, the slower gets a normal
end of stream after one step.

Trigger: a writer with two reader programs, such as an analysis and a plot, and only the engine
changed in their XML. Under SST each gets every step. Here both are rank 0 of the default group
`adios2`, and `RendezvousReaderCount=2`, which says that there are two, is ignored. The slower
misses what the other has released, with no error. If they are neck and neck, it may instead get
`already_freed`, with the advice to rewind the stream.
Cause: `Settings` in bindings/adios2/settings.cpp refuses only QueueFullPolicy among SST's
parameters that say who gets a step, and `Next` in step_finder.cpp never notices that another
program has released steps that this one has not seen.
"""

from typing import Any

from lab import Lab, expect, open_bug
from lab.adios import Paused, adios, throws


@open_bug("adios2_second_reader_ends_early", "analysis_started_twice_splits_steps")
def test_adios2_second_reader_ends_early(lab: Lab, trigger: bool) -> None:
    lab.up()
    settings: list[dict[str, Any]] = [
        {"RendezvousReaderCount": 2} if trigger else {"Group": g} for g in ("a,b", "a", "b")
    ]
    model, plot, analysis = settings
    wrote = adios(
        "write s; " + "".join(f"begin; put t 1 0 {n}; end; " for n in range(4)) + "close", **model
    )
    if trigger and throws(wrote, "RendezvousReaderCount"):
        return
    assert wrote == []

    slow = Paused("read s; begin; get t; end; pause; all t; close", **plot)
    adios("read s; all t; close", **analysis)
    said = slow.before + slow.finish()

    is_told = trigger and throws(said, "")
    expect(
        is_told or said == ["0", "1", "2", "3", "end"],
        f"of four steps, the slower reader got {said}",
    )
