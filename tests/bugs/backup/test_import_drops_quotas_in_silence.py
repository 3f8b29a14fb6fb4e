"""A stream's quota is gone after an export and an import, and neither command says so.

Trigger: any move of a capped stream. Its backlog may then fill the new cluster. `sluice quota` also
takes a mistyped name, and `--remove` of a quota that does not exist, with exit code 0 and no word.
Cause: `Exporter` in src/archive/export.cpp (StreamsToSave) has the cluster's status, and ignores
its `quotas`.
"""

from lab import Lab, expect, open_bug


@open_bug("import_drops_quotas_in_silence")
def test_import_drops_quotas_in_silence(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    old.sluice("quota", "s", "--memory", "8MiB").must()
    old.put(0, b"capped")
    if not trigger:
        new.sluice("quota", "s", "--memory", "8MiB").must()
    moves = [old.sluice("export", "--to", "saved"), new.sluice("import", "--from", "saved").must()]

    told = any("quota" in (move.text + move.err).lower() for move in moves)
    expect(told or new.status()["quotas"], "the stream has no quota now, and nobody was told")
