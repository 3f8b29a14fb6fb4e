"""A refusal advises no rewind that would remove the rows which it protects."""

import pytest

from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put

GROUPS = {"archive": 1, "analysis": 1}


@pytest.mark.parametrize("how", ["restored", "requeued"])
def test_archives_advice_removes_its_rows(lab: Lab, trigger: bool, how: str) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        put(writer, *range(4), consumers=GROUPS)
        cluster.sluice("export", "--to", "saved").must()
        put(writer, *range(4, 8), consumers=GROUPS)
    archive(cluster).must()
    if how == "restored":
        cluster.reboot(0, 1, 2)
        cluster.sluice("import", "--from", "saved", "--restore", "--keep-open")
    else:
        cluster = lab.up("--nodes", 3, name="second")
        cluster.sluice("import", "--from", "saved", "--keep-open").must()

    if trigger:
        with cluster.connect().writer("s") as writer:
            put(writer, 4, plus=100, consumers=GROUPS)
        refused = archive(cluster)
        assert refused.code == 1
        expect("rewind" not in refused.err and "another folder" in refused.err, refused.err)
        cluster.sluice("rewind", "s", 4).must()
    with cluster.connect().writer("s") as writer:
        put(writer, 8, 9, consumers=GROUPS)
    folder = "next" if trigger else "out"
    if archive(cluster, "--take-over", to=folder).code == 6:
        cluster.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
    archive(cluster, "--take-over", to=folder).must()
    assert (steps_in()[:8], steps_in(folder)[-2:]) == (list(range(8)), [8, 9])
