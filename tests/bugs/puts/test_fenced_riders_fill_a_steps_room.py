"""Fenced ranks' puts take no room, even if the launch that fenced them carries them along."""

from lab import MIB, Lab, Network, expect
from lab.lab import Rank

RANKS_HOST = 9
RANKS = 24
EACH = MIB // 2
LAUNCH = """
    import threading
    writers = [sluice.connect().writer("s", rank, run={run!r}) for rank in range({ranks})]
    whole = declaration({ranks} * {each}, participants={ranks})
    def put(rank, step, delay):
        data = {{"a": np.frombuffer(noise({each}, rank), "uint8")}}
        time.sleep(delay)
        try:
            writers[rank].put(step, data, whole, start=(rank * {each},))
        except sluice.errors.FencedError:
            pass
    while print("ready") or (step := int(input())) >= 0:
        late = [0.1 * (rank > 0 or {run!r} == "old") for rank in range({ranks})]
        threads = [threading.Thread(target=put, args=(r, step, late[r])) for r in range({ranks})]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
"""


def put(step: int, *launches: Rank) -> None:
    for launch in launches:
        launch.stdin.write(b"%d\n" % step)
    for launch in launches:
        assert launch.stdout.readline()


def test_fenced_riders_fill_a_steps_room(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(6, network=network)
    cluster.start_all()
    host = network.on(RANKS_HOST)
    network.cap(RANKS_HOST, "200mbit")
    reader = cluster.connect().reader("s", "g")

    old = lab.rank(LAUNCH.format(run="old", ranks=RANKS, each=EACH), *host)
    for step in (0, 1):
        put(step, old)
        reader.next().release()
    new = lab.rank(LAUNCH.format(run="new", ranks=RANKS, each=EACH), *host)
    for step in (2, 3, 4):
        put(step, new)
        reader.next().release()
    put(5, new, *([old] if trigger else []))

    (staged,) = cluster.status()["buffers"]
    print(staged)
    # Stripes of 2+1 take the most.
    expect(staged["memory_bytes"] <= 1.5 * RANKS * EACH, staged)
