"""With the manual's recipe for a chain of jobs, the second job's unread steps are lost, and the
third job gets the first's again.

Trigger: three jobs that each run the two lines of "Carry unread steps to the next job". The second
export is refused, at the very end of its job, whose cluster is then discarded. The third import
exits with 0 and delivers steps that were already released.
Cause: docs/recipes.md uses the folder `saved` in every job, while src/archive/export.cpp refuses a
stream of another cluster, even of the one that imported it from that folder.
"""

from lab import Lab, expect, open_bug, run
from lab.manual import example


@open_bug("carry_recipe_repeats_first_jobs_steps")
def test_carry_recipe_repeats_first_jobs_steps(lab: Lab, trigger: bool) -> None:
    lines = example("recipes.md", "sluice export").splitlines()
    export, take_in = (
        next(line for line in lines if f"sluice {word}" in line) for word in ("export", "import")
    )
    read = []
    for job in range(3):
        cluster = lab.up(name=f"job{job}")
        names = {"SLURM_JOB_ID": str(job)}
        if job > 0:
            last = f"saved{job - 1}"
            run(
                "bash",
                "-c",
                take_in if trigger else take_in.replace("saved", last),
                "-",
                last,
                env=names,
            ).must()
            read.append(int(cluster.sluice("next", "s", "--consumer", 0).must().text))
            cluster.release(read[-1]).must()
        if job < 2:
            cluster.put(job, b"unread")
            run(
                "bash",
                "-c",
                export if trigger else export.replace("saved", f"saved{job}"),
                env=names,
            )
        cluster.sluice("down", "--dir", cluster.folder, "--discard").must()

    expect(read == [0, 1], f"the second and third job read the steps {read}")
