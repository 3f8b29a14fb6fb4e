"""Two copies of a model that were started by hand complete one step together, and readers get half
of each.

Trigger: two ensemble members use one stream by mistake, with no launcher's name and no $SLUICE_RUN,
and rank 0 of one and rank 1 of the other are the first to put. The copies are noticed when their
other ranks open, but the mixed step stays and is served.
"""

from lab import Lab, error_of, expect

RANK = """
    copy, rank = {copy}, {rank}
    layout = declaration(2, participants=2)
    writer = client.writer("s", rank, run={run!r})
    for step in range(2):
        try:
            writer.put(step, {{"a": np.uint8([copy])}}, layout, start=(rank,), timeout=3)
            print("put")
        except sluice.SluiceError as error:
            print(repr(error), file=sys.stderr)
            print("refused")
        sys.stdin.readline()
"""


def test_unnamed_copies_complete_one_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    order = [(1, 0), (2, 1), (1, 1), (2, 0)]
    ranks = [
        lab.rank(RANK.format(copy=copy, rank=rank, run="" if trigger else f"copy {copy}"))
        for copy, rank in order
    ]
    for rank in ranks:
        rank.stdin.write(b"\n")
        rank.stdin.flush()
        assert rank.stdout.readline()

    read = []
    error_of(
        lambda: read.extend(cluster.connect().reader("s", "g", timeout=3).open(0)["a"][:].tolist())
    )
    expect(len(set(read)) <= 1, f"step 0 holds the values of copies {read}")
