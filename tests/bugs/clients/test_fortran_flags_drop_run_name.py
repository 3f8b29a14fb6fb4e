"""Under -fno-realloc-lhs, Fortran's `open_writer` drops `run`, so two named copies mix one step.

Trigger: the module is compiled with the model's flags, which include -fno-realloc-lhs, with
gfortran at -O1 or -O2, or with flang. Variants of the same cause, all seen: with that flag,
`first_step=` dies of SIGSEGV under both compilers, and gfortran at -O0 dies in every `open_writer`.
With -fno-automatic, which docs/fortran.md names, gfortran at -O0 dies if `run` is given.
Cause: bindings/fortran/handles.f90.in. `named = run` and `first = ...` allocate by assignment, and
`named` is a bare local of deferred length. c_api.f90 and arrays.f90.in forbid both. No Fortran test
passes `run` or `first_step` to `open_writer`.
"""

import subprocess
from pathlib import Path

from lab import Lab, expect, open_bug


@open_bug("fortran_flags_drop_run_name")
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
