"""The export of a large ensemble silently leaves out the members that finished first, so in the
next job their readers are not told of a rewind.

Trigger: more finished streams than an eighth of the ledger's share holds: 257 of one rank on nodes
of 64 MiB. With 500 members, 243 were left out, and export and import exited with 0. Their analysis
counts the repeated steps twice, while that of the other members gets `rewound`. Their attempts,
used numbers and ends are gone too. Only docs/internals/export.md mentions it.
Cause: src/core/budget/dormancy.cpp (DormantToExport) can list only the few dormant streams that
have kept their names, and `Exporter` in src/archive/export.cpp (StreamsToSave) takes the list for
complete.
"""

from concurrent.futures import ThreadPoolExecutor

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice import Client
from sluice.errors import RewoundError


def run(client: Client, member: int, steps: range) -> None:
    with client.writer(f"member-{member}") as writer:
        for step in steps:
            writer.put(step, filled(8), declaration(8))


@open_bug("export_forgets_finished_members")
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
    exported = first.sluice("export", "--to", "saved")

    second = lab.up(name="job-2")
    second.sluice("import", "--from", "saved", "--keep-open").must()
    second.sluice("rewind", "member-0", 2).must()
    run(second.connect(), 0, range(2, 6))
    error = error_of(second.connect().reader("member-0", "g").next)

    expect(
        isinstance(error, RewoundError) or exported.code != 0,
        f"the export exited with 0, and the reader, which had released step 2, got "
        f"it again after {error}",
    )
