"""With the manual's recipe, each job of a chain gets the steps that the one before left unread."""

from lab import Lab, expect, run
from lab.manual import example


def test_carry_recipe_repeats_first_jobs_steps(lab: Lab, trigger: bool) -> None:
    lines = example("slurm.md", "In each later job").splitlines()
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
