"""The backlog does not wait for ranks that only a discarded step declared."""

import pytest

from lab import Lab, declaration, eventually, expect, filled


@pytest.mark.parametrize("cure", ["rewind", "abort"])
def test_discarded_step_grows_group_for_good(lab: Lab, trigger: bool, cure: str) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    model = client.writer("s")
    for number, ranks in enumerate([2, 2, 2, 8 if trigger else 2]):
        model.put(number, filled(8), declaration(8, consumers={"g": ranks}))
    getattr(client, cure)("s", 3)
    with client.writer("s") as model:
        model.put(4, filled(8), declaration(8, consumers={"g": 2}))
    for rank in range(2):
        for step in client.reader("s", "g", rank, ranks=2):
            step.release()
    expect(
        eventually(lambda: not cluster.status()["buffers"], 5),
        "both declared consumers have released steps 0 to 2, which stay",
    )
