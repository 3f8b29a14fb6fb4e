"""In a requeued job, the archive saves the steps that a restore brings back."""

from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put
from lab.scripted import reboot


def test_requeued_job_drops_restored_steps(lab: Lab, trigger: bool) -> None:
    job = lab.up("--nodes", 3, name="first")
    with job.connect().writer("s") as model:
        put(model, *range(3))
    archive(job).must()
    job.sluice("export", "--to", "saved").must()

    for steps in [range(3, 5), range(5, 7)] if trigger else [range(3, 7)]:
        job = lab.up("--nodes", 3, name=f"from-{steps[0]}")
        job.sluice("import", "--from", "saved", "--keep-open").must()
        job.sluice("rewind", "s", steps[0]).must()
        with job.connect().writer("s") as model:
            put(model, *steps)
        archive(job).must()

    with job.connect().writer("s") as model:
        put(model, 7, 8, 9)
    job.sluice("export", "--to", "backup").must()
    reboot(job)
    job.sluice("import", "--from", "backup", "--restore").must()
    done = archive(job)
    expect(steps_in() == list(range(10)), f"the store has steps {steps_in()}, after {done}")
