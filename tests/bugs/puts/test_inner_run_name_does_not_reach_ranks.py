"""Two copies that a script names by `SLUICE_RUN`, inside `sluice run`, fill one step together.

Their launcher passes on only `SLURM_*` or `OMPI_*`, as `srun --export=NONE` does, and Open MPI to
other hosts. Here `env -u` stands for it.

Cause: `RunNameInEnvironment` in src/client/run_variables.h falls back on the forwarded variables,
which only `sluice run` sets, so the name that a script gives is dropped unseen.

Rule: there is one way to name a launch. A rank that lacks `SLUICE_RUN` cannot tell, so either a
process in which the variables differ is refused, which warns on the first host, or the manual says
that only `sluice run --name` renames.
"""

from lab import SLUICE, Lab, expect, open_bug, run

SCRIPT = """
sluice declare s 0 --bytes 2 --participants 2 --consumers 1
printf A | {a} env -u SLUICE_RUN sluice put s 0 --participant 0 --offset 0 -
printf B | {b} env -u SLUICE_RUN sluice put s 0 --participant 1 --offset 1 --wait 5 -
"""


@open_bug("inner_run_name_does_not_reach_ranks")
def test_inner_run_name_does_not_reach_ranks(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    naming = "SLUICE_RUN={}" if trigger else "sluice run --name {} --"
    run(SLUICE, "run", "--", "sh", "-c", SCRIPT.format(a=naming.format("a"), b=naming.format("b")))
    got = cluster.get(0, wait=3)
    expect(got.code != 0, f"the runs a and b have made one step: {got.out!r}")
