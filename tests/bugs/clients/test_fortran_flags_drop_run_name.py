"""`open_writer` passes on its options under `-fno-realloc-lhs`."""

import subprocess
from pathlib import Path

from lab import Lab, expect


def test_fortran_flags_drop_run_name(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    flags = ["-O2", "-fno-realloc-lhs"] if trigger else ["-O2"]
    model = lab.compile(Path(__file__).with_name("named_run.f90"), *flags)

    said = []
    copies = []  # Both stay alive.
    for run, rank, value in [("member-1", 0, 1), ("member-2", 1, 2)]:
        copies.append(
            lab.spawn(model, run, rank, value, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        assert copies[-1].stdout is not None
        said.append(copies[-1].stdout.readline().decode().strip())

    observer = cluster.connect().observer("s")
    mixed = [observer.open(step)["t"][:].tolist() for step in observer.steps()]
    expect(
        said == ["saved", "refused"] and not mixed,
        f"the copies said {said}, and readers get {mixed}",
    )
