"""A rank that outlives a growth is told, however it reads, and then gets its new parts."""

import pytest

from lab import Lab, declaration, error_of, eventually, expect, filled
from sluice.errors import ConflictError


@pytest.mark.parametrize("stated", [None, 2])
@pytest.mark.parametrize("how", ["next", "by_number", "rewound", "script"])
def test_growth_erases_releases(lab: Lab, trigger: bool, how: str, stated: int | None) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    model = client.writer("s")
    model.put(0, filled(8), declaration(8, consumers={"g": 2}))
    ahead = cluster.connect().reader("s", "g", 0, ranks=stated)
    ahead.next().release()
    if how == "rewound":
        client.rewind("s", 1)
        model = client.writer("s")
    ranks = 3 if trigger else 2
    model.put(1, filled(8), declaration(8, consumers={"g": ranks}))
    model.close()
    for rank in range(1, ranks):
        for step in client.reader("s", "g", rank, ranks=ranks):
            step.release()

    if how == "script":
        size = ("--ranks", stated) if stated else ()
        got = cluster.sluice("next", "s", "--group", "g", "--consumer", 0, *size)
        told = got.code != 0 and "ranks" in str(got)
    else:
        if how == "rewound":
            error_of(lambda: ahead.open(1).unpin())
        error = error_of(ahead.next if how == "next" else lambda: ahead.open(1))
        told = isinstance(error, ConflictError) and "ranks" in str(error)
    expect(told == trigger, f"rank 0 was told: {told}")

    seen = []
    for step in client.reader("s", "g", 0, ranks=ranks):
        seen.append(step.number)
        step.release()
    expect(seen == ([0, 1] if trigger else [1]), f"rank 0 was then given the steps {seen}")
    expect(eventually(lambda: not cluster.steps(), 5), "all have released step 0, and it stays")
