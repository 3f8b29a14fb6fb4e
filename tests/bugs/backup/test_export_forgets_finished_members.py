"""An export has the dormant members of an ensemble too, so their readers hear of a rewind."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from lab import Lab, declaration, error_of, expect, filled
from sluice import Client
from sluice.errors import AlreadyFreedError, RewoundError


def run(client: Client, member: int, steps: range) -> None:
    with client.writer(f"member-{member}") as writer:
        for step in steps:
            writer.put(step, filled(8), declaration(8))


def test_export_forgets_finished_members(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    client = first.connect()

    def live_and_be_read(member: int) -> None:
        run(client, member, range(4))
        for step in client.reader(f"member-{member}", "g"):
            step.release()

    live_and_be_read(0)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(live_and_be_read, range(1, 400 if trigger else 40)))
    first.sluice("export", "--to", "first").must()
    between = lab.up(name="between")
    between.sluice("import", "--from", "first").must()
    between.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    second.sluice("subscribe", "member-1", "early").must()
    for _ in range(2):
        second.sluice("import", "--from", "saved", "--keep-open").must()
    for member in (1, 2):
        again = error_of(partial(run, second.connect(), member, range(1)))
        expect(isinstance(again, AlreadyFreedError), f"a freed step was put again: {again}")
    second.sluice("rewind", "member-0", 2).must()
    run(second.connect(), 0, range(2, 6))
    error = error_of(second.connect().reader("member-0", "g").next)

    expect(
        isinstance(error, RewoundError),
        f"the export exited with 0, and the reader, which had released step 2, got "
        f"it again after {error}",
    )
