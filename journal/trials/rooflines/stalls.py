"""Stalls of variants that take turns on one cluster, set up by ../packing/links.py.

    stalls.py FIELDS ROUNDS VALUES,RANKS,RATE:VARIANT:VARIANT...        as root, from a built checkout

A variant is a setting of SLUICE_PACKING, and then any switches: auto+A=1 sets X_A=1. Each turn has
new ranks, which put six steps and check every value of the first and last. The figures are medians
of the turns: stall/first stall in ms, how much smaller it is stored, and nodes' core-seconds a GB.
"""

import collections
import sys
from pathlib import Path

exec(Path(__file__).parent.with_name("packing").joinpath("links.py").read_text().split("if any(case")[0])
TRACE = Path("/dev/shm/trace")


def put_steps(rank, ranks, variant, stream, fields, barrier, results):
    os.environ["SLUICE_PACKING"], *switches = variant.split("+")
    os.environ.update(f"X_{switch}".split("=") for switch in switches)
    mine = [np.roll(field, rank * 3 + i, 0) for i, field in enumerate(fields)]
    layout = Native(mine, rank, ranks)
    declaration = sluice.Declaration(layout.arrays, participants=ranks, consumers={"check": ranks})
    client = sluice.connect(CLUSTER)
    reader, figures = client.reader(stream, "check", rank), []
    with client.writer(stream, participant=rank) as writer:
        for number in range(STEPS):
            ran = node_seconds() if rank == 0 else 0
            barrier.wait(60)
            began = time.monotonic()
            layout.put(writer, number, declaration)
            stall = time.monotonic() - began
            step = reader.next()
            ran = node_seconds() - ran if rank == 0 else 0
            figures.append([stall, sum(b.memory_bytes for b in client.status().buffers) if rank == 0 else 0, ran])
            barrier.wait(60)
            for i, field in enumerate(mine if number in (0, STEPS - 1) else []):
                layout.get(step, i, slice(None), out := np.empty_like(field))
                assert out.tobytes() == field.tobytes()
            step.release()
            barrier.wait(60)
    results.put(figures)


def turn(ranks, variant, fields):
    shared = f"s{time.monotonic_ns()}", fields, multiprocessing.Barrier(ranks), multiprocessing.Queue()
    processes = [multiprocessing.Process(target=put_steps, args=(rank, ranks, variant, *shared)) for rank in range(ranks)]
    for process in processes:
        process.start()
    slowest = np.max([shared[3].get(timeout=60) for _ in processes], axis=0)
    for process in processes:
        process.join()
    stall, stored, ran = np.median(slowest[1:], axis=0)
    given = ranks * sum(field.nbytes for field in fields)
    return stall * 1e3, slowest[0, 0] * 1e3, given * (1 if ONE_NODE else 1.125) / stored, ran / given * 1e9


def show_trace(timeline):
    """What the switch TRACE has recorded of each answer."""
    rows = np.loadtxt(TRACE, usecols=range(1, 13))
    TRACE.unlink()
    for generation in (rows[:, 1].min(), rows[:, 1].max()) if timeline else ():
        own = rows[rows[:, 1] == generation]
        bins = (own[:, 0] - (own[:, 0] - own[:, 5]).min()) // 20000
        parts = [own[bins == i] for i in np.unique(bins)]
        print(" MB/raw%/threads", *(f"{p[:, 4].sum() / 1e6:.0f}/{100 * (p[:, 4] > 25e4).mean():.0f}/{len(set(p[:, 3]))}" for p in parts))
    if not timeline:
        whole, unread, body, tail, tcp, runnable = rows[rows[:, 6] > 0, 6:].T
        signals = {"w": whole, "-u": whole - unread, "-ub": whole - unread - body, "-t": whole - tail, "tcp": tcp, "run": runnable * 100}
        print("", *(name + " " + "/".join(f"{q / 100:.0f}" for q in np.percentile(v, [20, 50, 80])) for name, v in signals.items()))


for case in sys.argv[3:]:
    setting, *variants = case.split(":")
    values, ranks, rate = setting.split(",")
    for side in "tc qdisc replace dev ranks", f"{THERE} tc qdisc replace dev nodes":
        shell(f"{side} root " + (f"pfifo; {side.replace('replace', 'delete')} root" if rate == "none" else f"tbf rate {rate} burst 256kb limit 16mb"))
    fields, turns = fields_of(values, int(ranks), "f32"), collections.defaultdict(list)
    print(setting, end=":")
    for left in reversed(range(int(sys.argv[2]))):
        for variant in variants:
            turns[variant].append(turn(int(ranks), variant, fields))
            if left == 0:
                print(" {} {:.0f}/{:.0f} {:.2f} {:.2f};".format(variant.removeprefix("auto+"), *np.median(turns[variant], axis=0)), end="")
            if TRACE.exists():
                show_trace("TRACE=2" in variant)
            sys.stdout.flush()
    print(flush=True)
