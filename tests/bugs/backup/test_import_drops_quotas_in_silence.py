"""A stream keeps its quota through an export and an import."""

from lab import Lab, expect


def test_import_drops_quotas_in_silence(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    old.sluice("quota", "s", "--memory", "8MiB").must()
    old.put(0, b"capped")
    if not trigger:
        new.sluice("quota", "s", "--memory", "8MiB").must()
    old.sluice("export", "--to", "saved").must()
    new.sluice("import", "--from", "saved").must()

    caps = [(each["streams"], each["memory_bytes"]) for each in new.status()["quotas"]]
    expect(caps == [("s", 8 << 20)], f"the quotas are {caps}")
