"""CDO, NCO and xarray give the same answers for each way out of Sluice as for the model's file.

For other seeds, set SLUICE_FILE_SEEDS=FIRST:END.
"""

import json
import os
import sys
from pathlib import Path

import pytest
from model_files import Drawn

from lab import SLUICE, Lab, expect, run
from lab.netcdf_files import convert

HERE = Path(__file__).parent
FIRST, END = map(int, os.environ.get("SLUICE_FILE_SEEDS", "0:4").split(":"))
AT_ONCE = 6


@pytest.mark.parametrize("first", range(FIRST, END, AT_ONCE))
def test_drawn_files(lab: Lab, first: int) -> None:
    lab.up("--nodes", 3, "--flash", 0)
    seeds = range(first, min(first + AT_ONCE, END))
    Path("rules").write_text("".join(f"[his{seed}_*.nc]\nstream = s{seed}\n" for seed in seeds))
    options = ["--netcdf-rules", "rules", "--archive", "out", "--consumers", "test"]
    model = [sys.executable, HERE / "model_files.py", seeds.start, seeds.stop]
    run(SLUICE, "run", *options, "--", *model).must()

    ways: dict[str, int] = {}
    for seed in seeds:
        drawn = Drawn(seed)
        drawn.write(f"real{seed}.nc")
        convert(folder=f"out/s{seed}.zarr", to=f"converted{seed}.nc").must()
        names = [f"real{seed}.nc", f"converted{seed}.nc", f"out/s{seed}.zarr", f"sluice:s{seed}"]
        ways |= dict.fromkeys(names + ([] if drawn.form == "each" else [f"his{seed}_0.nc"]), seed)
    asked = run(
        SLUICE, "run", "--netcdf", "--", sys.executable, HERE / "ask_tools.py", *ways, quiet=True
    )
    answers = dict(zip(ways, json.loads(asked.must().out), strict=True))

    wrong = []
    for way, seed in ways.items():
        real = answers[f"real{seed}.nc"]
        assert real["ncwa"] is not None
        for question, wanted in real.items():
            got = answers[way][question]
            if isinstance(wanted, dict) and isinstance(got, dict):
                same = [name for name in wanted if wanted[name] == got.get(name)]
                wanted, got = ({n: e[n] for n in e if n not in same} for e in (wanted, got))
            # A time that had a fixed length is unlimited in a view, so `ncra` works there too.
            if wanted is not None and got != wanted:
                wrong.append(f"{way}, {question}: {got!r}, and not {wanted!r}")
    expect(not wrong, "\n".join(wrong))
