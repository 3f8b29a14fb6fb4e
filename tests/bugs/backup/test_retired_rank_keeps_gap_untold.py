"""An export exits with 0 if every unreleased step is saved, and no consumer is owed news of a loss.

`GroupKnowsOfLoss` waits for retired ranks too, which never ask. So after an import's gap every
export exits with 6, and the next salvage is reported from that gap on.
"""

import contextlib
import shutil

from lab import KIB, Lab, declaration, expect, filled
from sluice.errors import DataLostError


def test_retired_rank_keeps_gap_untold(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    with first.connect() as client:
        with client.writer("s") as model:
            for number in range(3):
                model.put(number, filled(KIB), declaration(KIB, consumers={"g": 2}))
        if trigger:
            client.retire("s", "g", 1)
    first.sluice("export", "--to", "saved").must()
    shutil.rmtree("saved/s/1")
    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved", "--skip-gaps").code == 6

    with second.connect() as client:
        for rank in range(1 if trigger else 2):
            reader = client.reader("s", "g", rank)
            for _ in range(2):
                with contextlib.suppress(DataLostError):
                    for step in reader:
                        step.release()
    assert not second.steps()
    exported = second.sluice("export", "--to", "later")
    expect(exported.code == 0, exported.err)
