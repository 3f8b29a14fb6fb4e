"""An import sets the saved quotas, even if the export names no stream.

Promise (docs/export.md): quotas are saved too, and an import sets them.
Trigger: a job of the chain ends before its model has begun a stream.
"""

from lab import Lab, expect


def test_import_without_streams_drops_quotas(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="job-1")
    first.sluice("quota", "member-*", "--memory", "8MiB").must()
    if not trigger:
        first.put(0, b"of a stream that the quota does not cap")
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="job-2")
    imported = second.sluice("import", "--from", "saved").must()
    expect(second.status()["quotas"], f"the quota is gone, after {imported}")
