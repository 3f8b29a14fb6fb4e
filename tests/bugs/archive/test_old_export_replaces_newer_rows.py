"""After a job has died without exporting, the next job's import makes `--replace` delete that whole
job's archived steps.

Trigger: every job imports the last export, rewinds to its checkpoint, and gives `--replace` once it
has found that, all as the manual says. Job 1 exports steps 4 and 5, which are past its checkpoint.
Job 2 rewinds to 4, archives steps 4 to 9, and loses its allocation. Job 3 imports the only export
that there is, and goes on from its checkpoint at step 10. The archive takes job 1's discarded steps
4 and 5 for ones that "come again", deletes steps 4 to 9, and exits with 0.
Cause: `LeadingPart` in src/archive/series/follow.cpp (MakePlaceFor) lets any step replace a row.
MayContinue (feed.cpp) has just found that this export is older than the log, but that guards only
against its rewinds, and not against its steps.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, opened
from lab.models import put


@open_bug("old_export_replaces_newer_rows", "requeued_job_import_truncates_archive")
def test_old_export_replaces_newer_rows(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(4))
    archive(first).must()
    with first.connect().writer("s") as writer:
        put(writer, 4, 5)
    first.sluice("export", "--to", "saved1").must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved1", "--keep-open").must()
    second.sluice("rewind", "s", 4).must()
    with second.connect().writer("s") as writer:
        put(writer, *range(4, 10), plus=100)
    archive(second, "--replace").must()
    if not trigger:
        second.sluice("export", "--to", "saved2").must()
    second.kill()

    third = lab.up("--nodes", 3, name="third")
    third.sluice("import", "--from", "saved1" if trigger else "saved2", "--keep-open").must()
    third.sluice("rewind", "s", 10).must()
    with third.connect().writer("s") as writer:
        put(writer, 10, plus=200)
    code = archive(third, "--replace").code

    values = opened().a.values[:, 0].tolist()
    wanted = [0, 1, 2, 3, 104, 105, 106, 107, 108, 109]
    expect(values[:10] == wanted, f"it exits with {code}, and the store has {values}")
