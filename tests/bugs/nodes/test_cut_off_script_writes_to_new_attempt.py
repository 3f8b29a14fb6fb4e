"""A script from the side of voters that were given up puts its steps into the survivors' new
attempt.

Three voters are cut off, and serve their side. There a script is restarted after `sluice rewind`,
which gives it attempt 1. The operator goes on without those voters, and rewinds as the manual says,
which gives the new script attempt 1 too. The network heals, the old voters exit, and the old script
runs on.

Right: the old script's next `declare` or `put` is refused, as it is if its side has not rewound,
which is the control. Got: both exit with 0. Its bytes become step 2 of the new attempt, which
readers get with no warning, and the new script's own step 2 gets `conflict`.

Cause: a script carries only the attempt, and no era. `SalvageRecord` (src/core/streams/doubt.cpp)
leaps the era, the indices and the generations past any that the lost voters can have dealt, but
keeps `epochs.attempt`, so the next rewind deals a number that they have dealt already.

The rule: after a salvage that nothing vouches for, every number that fences someone leaps, attempts
too.
"""

from lab import SLUICE, Lab, Network, Outcome, expect, open_bug, run, wait_until

OLD_VOTERS, SURVIVORS, NEW_NODE = [0, 1, 2], [3, 4], 5
OLD_HOST, NEW_HOST = 20, 10


@open_bug("cut_off_script_writes_to_new_attempt")
def test_cut_off_script_writes_to_new_attempt(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(5, network=network)
    cluster.start_all()
    cluster.put(0, b"zero")

    def on(host: int, *words: object, stdin: bytes = b"") -> Outcome:
        return run(*network.on(host), SLUICE, *words, stdin=stdin)

    def put(host: int, step: int, data: bytes, attempt: str) -> Outcome:
        size = ("--bytes", len(data), "--participants", 1, "--consumers", 1)
        declared = on(host, "declare", "s", step, *size, "--attempt", attempt)
        place = ("--participant", 0, "--offset", 0, "--attempt", attempt)
        return declared if declared.code else on(host, "put", "s", step, *place, "-", stdin=data)

    network.split([*OLD_VOTERS, OLD_HOST], [*SURVIVORS, NEW_NODE, NEW_HOST])
    old = on(OLD_HOST, "rewind", "s", 1).must().text.strip() if trigger else "0"
    put(OLD_HOST, 1, b"old1", old).must()

    on(NEW_HOST, "recover", "--accept-loss", "--gone", "0,1,2").must()
    cluster.start(NEW_NODE)
    new = on(NEW_HOST, "rewind", "s", 1).must().text.strip()
    put(NEW_HOST, 1, b"new1", new).must()
    network.heal()
    wait_until(lambda: not set(OLD_VOTERS) & set(cluster.running()), "the old voters to exit")

    stale = put(OLD_HOST, 2, b"old2", old)
    fresh = put(NEW_HOST, 2, b"new2", new)
    got = cluster.sluice("get", "s", 2, "--observe", "-o", "-")
    expect(stale.code != 0 and got.out == b"new2", f"step 2 is {got.out!r}, and {fresh.err}")
