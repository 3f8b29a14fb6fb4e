"""Of two SST readers that were moved to the plugin, neither ends early in silence."""

from typing import Any

from lab import Lab, expect
from lab.adios import Paused, adios, throws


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
