"""An archive that has refused to free an imported backlog refuses again when it is repeated.

Promise: an archive that would leave out a step that waits for its first subscriber exits with 1,
until the user consents with `sluice subscribe` (docs/archive.md).
Cause: Feed::CheckForBacklog refuses after the archive has subscribed, and the next start takes
that subscription for the user's consent (Feed::Join, CheckTakesBacklog).
"""

from lab import PATIENCE, Lab, expect, open_bug, wait_until
from lab.archives import archive, start_archive
from lab.models import put


@open_bug("repeated_archive_frees_refused_backlog")
def test_repeated_archive_frees_refused_backlog(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(6), consumers={})
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    if trigger:
        archiver = start_archive(lab, "--every", 3)
        wait_until(lambda: "archive" in second.sluice("status", quiet=True).text, "it to subscribe")
    second.sluice("import", "--from", "saved").must()
    if not trigger:
        archiver = start_archive(lab, "--every", 3)
    assert archiver.wait(PATIENCE) == 1
    assert {1, 2, 4, 5} <= set(second.steps())

    done = archive(second, "--every", 3)
    expect({1, 2, 4, 5} <= set(second.steps()), f"only steps {second.steps()} are left by {done}")
