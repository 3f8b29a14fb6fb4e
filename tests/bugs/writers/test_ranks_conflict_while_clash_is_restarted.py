"""Two copies that have met leave nothing that stops the next start."""

from lab import Lab, declaration, error_of, expect, filled

COPY = """
    writers = [client.writer("s", rank) for rank in range(3)]
    print()
    if input() == "put":
        print(repr(error_of(lambda: writers[0].put(0, filled(1), declaration(3, participants=3)))))
    for writer in writers:
        error_of(writer.detach)
"""


def test_ranks_conflict_while_clash_is_restarted(lab: Lab, trigger: bool) -> None:
    """Both copies have ended. Two of the new ranks put before the third has opened."""
    cluster = lab.up("--nodes", 3)
    first, second = lab.rank(COPY), lab.rank(COPY)
    assert b"FencedError" in first.communicate(b"put\n")[0]
    second.communicate(b"\n")

    thirds = declaration(3, participants=3)
    client = cluster.connect()
    again = [client.writer("s", rank) for rank in range(2 if trigger else 3)]
    for rank in range(2):
        refusal = error_of(again[rank].start_put(0, filled(1), thirds, start=(rank,)).wait)
        expect(refusal is None, refusal)
