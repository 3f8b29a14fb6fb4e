"""The checks of legs accept an honest record, and reject each of the doctor's changes to it."""

import unittest

from .check import violations
from .doctor import OF_MODELS, doctored
from .example import honest_history
from .record import Record


def two_legs() -> Record:
    """The first saves steps 0 and 1, and is killed. The second writes 1 and 2."""
    record = honest_history().record()
    log = record.machines[0]

    def note(kind: str, **details: object) -> None:
        log.append({"type": f"leg_{kind}", "way": "pnetcdf", "ns": 2 * len(log), **details})

    def cells(leg: int, step: int, reader: int) -> list[int]:
        return [1000 * leg + 100 * step + 10 * writer + reader + 1 for writer in range(3)]

    for leg in 0, 1:
        note("begun", leg=leg, first=leg, end=3, checkpoint=2 * leg)
        note("opened", leg=leg, records=2 * leg)
        for reader in range(2 * leg):
            note("told", rank=reader, code="RewoundError", step=1)
        for step in leg, leg + 1:
            for rank in range(3):
                own = [cells(leg, step, reader)[rank] for reader in range(2)]
                note("writing", leg=leg, rank=rank, step=step, cells=own)
                note("saved", leg=leg, rank=rank, until=step + 1, by="sync")
            for rank in range(2):
                got = {"step": step, "cells": cells(leg, step, rank), "placed": True}
                note("got", rank=rank, asked_ns=2 * len(log), **got)
                note("released", rank=rank, step=step)
        if leg == 0:
            note("struck", leg=leg, how="crash")
        note("ended", leg=leg, exit_codes=[1 - leg])
        for step in range(leg + 2):
            whole = [cells(min(leg, step), step, reader) for reader in range(2)]
            note("row", leg=leg, step=step, cells=whole, placed=True)
        note("archive", leg=leg, steps=leg + 2, in_order=True)
    for rank in range(2):
        note("told", rank=rank, code="EndOfStreamError", step=None)
    return record


class LineageTest(unittest.TestCase):
    def test_honest_legs(self) -> None:
        assert not violations(two_legs())

    def test_doctored_legs(self) -> None:
        noticed = doctored(two_legs())
        assert all(noticed[f"pnetcdf: {name}"] for name in OF_MODELS), noticed
