"""Sums up the files that tracing.patch leaves, one for each machine: timeline.py FILE..."""
import collections, lzma, statistics, struct, sys

NAMES = """none put_began granted stored committed opened located read released admitted complete freed
batch_sent batch_taken batch_answered raft_round apply held entry_logged entry_applied placement""".split()
events = collections.defaultdict(list)
for machine, path in enumerate(sys.argv[1:]):
    data = (lzma.open if path.endswith(".xz") else open)(path, "rb").read()
    for kind, key, at, value in struct.iter_unpack("<IIqQ", data):
        if kind:
            events[NAMES[kind]].append((key, at / 1000, value, machine))

def spread(values):
    values = sorted(values)
    picks = [values[int(share * (len(values) - 1))] for share in (0, 0.1, 0.5, 0.9, 0.99, 1)] if values else []
    return f"{len(values):7}" + "".join(f"{value:8.0f}" for value in picks)

start = min(at for _, at, _, _ in events["put_began"])
steps = sorted({key for key, *_ in events["put_began"]})
print(f"{'ms':24}  count     min     10%  median     90%     99%     max")
for step in steps[:1] + steps[-3:-1]:
    for name in "put_began admitted granted stored committed complete opened located read released freed".split():
        print(f"step {step:2} {name:16}", spread(at - start for key, at, _, _ in events[name] if key == step), sep="")
timed = min(at for key, at, _, _ in events["put_began"] if key == steps[min(2, len(steps) - 1)])
end = max(at for _, at, _, _ in events["read"])
for title, low, high in (("first", start, min(at for _, at, _, _ in events["complete"] or events["read"])), ("timed", timed, end)):
    for one, other in (("put_began", "granted"), ("granted", "stored"), ("stored", "committed")):
        began = {(key, rank): at for key, at, rank, _ in events[one] if low <= at <= high}
        print(f"{title} {other:18}", spread(at - began[key, rank] for key, at, rank, _ in events[other] if (key, rank) in began), sep="")
    for one, other in (("batch_sent", "batch_taken"), ("batch_taken", "batch_answered")):
        began = {key: at for key, at, _, _ in events[one] if low <= at <= high}
        print(f"{title} {other:18}", spread(at - began[key] for key, at, _, _ in events[other] if key in began), sep="")
    logged = {key: (at, machine) for key, at, _, machine in events["entry_logged"] if low <= at <= high}
    applied = collections.defaultdict(list)
    for key, at, size, machine in events["entry_applied"]:
        if key in logged:
            applied[key].append((at, machine, size))
    raft = {key: min((at for at, machine, _ in seen if machine == logged[key][1]), default=logged[key][0]) for key, seen in applied.items()}
    print(f"{title} {'raft':18}", spread(raft[key] - logged[key][0] for key in raft), sep="")
    print(f"{title} {'feed':18}", spread(at - raft[key] for key, seen in applied.items() for at, _, _ in seen), sep="")
    count = len(steps) - 2 if title == "timed" else 1
    work = collections.Counter()
    for key, at, micros, _ in events["apply"]:
        work[key] += micros / 1000 / count * (low <= at <= high)
    print(f"{title} {'applying, a step':18}", spread(work.values()), sep="")
    print(f"{title} log, KiB a step   ", sum(seen[0][2] for seen in applied.values()) // count // 1024)
for part, name in enumerate(("turn", "changes", "audit", "raft", "disk copy")):
    if held := [value / 1000 for key, _, value, _ in events["held"] if (key if key < 5 else 0) == part]:
        print(f"held by {name:16}", spread(held), sep="")
print(f"{'applying an entry':24}", spread(value / 1000 for _, _, value, _ in events["apply"]), sep="")
if events["placement"]:
    print(f"{'fragments of a put':24}", spread(key for key, *_ in events["placement"]), sep="")
    print(f"{'bytes of its nodes':24}", spread(value for _, _, value, _ in events["placement"]), sep="")
print("window", timed / 1000, end / 1000, len(steps) - 2)
