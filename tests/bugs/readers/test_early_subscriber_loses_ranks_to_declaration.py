"""No rank of a subscribed job loses steps because the model declares its group smaller."""

from lab import Lab, declaration, expect, filled
from sluice import SluiceError

RANKS = 4


def test_early_subscriber_loses_ranks_to_declaration(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    client.subscribe("s", "analysis", ranks=RANKS)
    layout = declaration(8, consumers={"analysis": 2 if trigger else RANKS})
    read: list[list[int]] = [[] for _ in range(RANKS)]
    try:
        with client.writer("s") as model:
            for number in range(3):
                model.put(number, filled(8), layout)
        for rank in range(RANKS):
            for step in client.reader("s", "analysis", rank):
                read[rank].append(step.number)
                step.release()
    except SluiceError:
        assert trigger
        if not any(read) or cluster.steps():
            return  # Somebody was told, and nothing is lost.
    expect(read == [[0, 1, 2]] * RANKS, f"the ranks read {read}, and {cluster.steps()} are left")
