"""by_role.py COMMAND...: a profile of `sluice bench`, in core-seconds by role and by function.

Samples count from the first read, so the start and the first put are left out.
"""

import collections
import re
import subprocess
import sys
import tempfile

RATE = 199
with tempfile.NamedTemporaryFile() as data:
    subprocess.run(
        ["perf", "record", "-q", "-a", "-g", "-F", str(RATE), "-o", data.name, "--", *sys.argv[1:]],
        stdout=subprocess.DEVNULL,
    )
    text = subprocess.run(
        ["perf", "script", "-i", data.name, "-F", "comm,pid,tid,time,ip,sym,dso", "--no-inline"],
        capture_output=True,
        text=True,
    ).stdout
samples = []
for block in text.split("\n\n"):
    head, *frames = block.strip("\n").split("\n")
    if found := re.match(r"\s*(.*?)\s+(\d+)/(\d+)\s+([\d.]+)", head):
        stack = [re.match(r"\s*\w+ (.*) \((.*)\)$", frame) for frame in frames]
        samples.append(
            (found[1], found[2], float(found[4]), [each.groups() for each in stack if each])
        )
nodes = {pid for comm, pid, _, _ in samples if "data" in comm}
checks = [
    (pid, time)
    for _, pid, time, stack in samples
    if stack and pid not in nodes and re.search("Scatter|GetTransfer", stack[0][0])
]
readers, began, ended = {pid for pid, _ in checks}, checks[0][1], checks[-1][1]
spent = collections.defaultdict(collections.Counter)
leaves = collections.Counter()
for comm, pid, time, stack in samples:
    if not stack or not began <= time <= ended:
        continue
    role = (
        "idle"
        if pid == "0"
        else "node:" + comm
        if pid in nodes
        else "reader"
        if pid in readers
        else "writer"
    )
    what, library = stack[0]
    if "kernel" in library:
        leaves[what] += 1 / RATE
        entries = [name for name, _ in stack if re.match("__x64_sys_|asm_exc_page_fault", name)]
        what = "K:" + (entries[-1].removeprefix("__x64_sys_") if entries else "other")
    else:
        what = re.sub(r"sluice::|std::|\(anonymous namespace\)::|[a-z]+::", "", what)[:34]
    spent[role][what] += 1 / RATE
print(f"{ended - began:.2f} s")
for role, parts in sorted(spent.items(), key=lambda each: -each[1].total()):
    user = sum(took for what, took in parts.items() if not what.startswith("K:"))
    most = [f"{what} {took:.1f}" for what, took in parts.most_common(36) if took >= 0.1]
    print(f"## {role} {parts.total():.1f}, of it in the program {user:.1f}:", "; ".join(most))
print(
    "## the kernel's leaves:",
    "; ".join(f"{what} {took:.1f}" for what, took in leaves.most_common(24)),
)
