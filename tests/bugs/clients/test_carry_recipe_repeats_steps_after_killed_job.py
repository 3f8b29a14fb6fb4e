"""The manual's chain of jobs notices a job that was killed before its export."""

from lab import Lab, declaration, error_of, expect, filled, run
from lab.manual import example


def test_carry_recipe_repeats_steps_after_killed_job(lab: Lab, trigger: bool) -> None:
    lines = example("slurm.md", "In each later job").splitlines()
    export, take_in = (
        next(line for line in lines if f"sluice {word}" in line) for word in ("export", "import")
    )
    read: list[int] = []

    def is_told_in(job: int) -> bool:
        """Each job reads what the last has left, and leaves one step."""
        cluster = lab.up(name=f"job{job}")
        client = cluster.connect()

        def read_backlog() -> None:
            step = client.reader("s", "g").next()
            read.append(step.number)
            step.release()

        if job > 0:
            if run("bash", "-c", take_in).code != 0:
                return True
            client.rewind("s", job)
            if error_of(read_backlog):
                return True
        with client.writer("s") as model:
            model.put(job, filled(8), declaration(8))
        if not (trigger and job == 1):
            run("bash", "-c", export).must()
        cluster.sluice("down", "--dir", cluster.folder, "--discard").must()
        return False

    assert not is_told_in(0)
    assert not is_told_in(1)
    told = is_told_in(2)
    expect(read == [0, 1] or (trigger and told), f"the consumer read {read}, and got no error")
