"""A script from the side of voters that were given up cannot write to the survivors' attempt.

Three voters are cut off, and a script is restarted there after `sluice rewind`. The operator goes
on without them, and rewinds too. The network heals, and the old script runs on.
"""

from lab import SLUICE, Lab, Network, Outcome, expect, run, wait_until

OLD_VOTERS, SURVIVORS, NEW_NODE = [0, 1, 2], [3, 4], 5
OLD_HOST, NEW_HOST = 20, 10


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
