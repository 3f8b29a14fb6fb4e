"""An export into another cluster's folder is refused, or no consumer gets a released step again."""

from concurrent.futures import ThreadPoolExecutor

from lab import Lab, declaration, expect, filled
from sluice import Client


def run(client: Client, member: int) -> None:
    with client.writer(f"member-{member}") as writer:
        for step in range(2):
            writer.put(step, filled(8), declaration(8))


def analyse(client: Client, member: int) -> list[int]:
    numbers = []
    for step in client.reader(f"member-{member}", "g"):
        numbers.append(step.number)
        step.release()
    return numbers


def test_reused_folder_repeats_dormant_steps(lab: Lab, trigger: bool) -> None:
    """Trigger: so many members finish in the second job that the imported one is dormant."""
    first = lab.up(name="job-1")
    run(first.connect(), 0)
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    second.sluice("import", "--from", "saved").must()
    client = second.connect()
    analyse(client, 0)

    def run_and_analyse(member: int) -> None:
        run(client, member)
        analyse(client, member)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run_and_analyse, range(1, 400 if trigger else 10)))
    assert ("member-0" not in [stream.name for stream in client.status().streams]) == trigger
    folder = "saved"
    if second.sluice("export", "--to", folder).code == 1:
        folder = "another"
        second.sluice("export", "--to", folder).must()

    third = lab.up(name="job-3")
    third.sluice("import", "--from", folder).must()
    again = analyse(third.connect(), 0)
    expect(not again, f"every command exited with 0, and the analysis got steps {again} again")
