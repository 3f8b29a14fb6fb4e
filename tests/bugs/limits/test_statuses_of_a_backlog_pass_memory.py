"""A node stays within `--memory`, and answers `status`, behind a deep backlog too.

Behind 20,000 small steps, 128 processes each ask for the status once, as the tasks of a job that
begin with `sluice wait` do. Right: at most 192 MiB a node, and every command succeeds. Got: 238 to
612 MiB in three runs, and only 29 to 65 of the commands succeeded within their minute, where one
alone takes 0.2 s. With 30,000 steps on nodes of 256 MiB, one took 455 MiB, and a put of 64 bytes to
another stream took up to 17 s. The peak varies with the order of the calls, but passed the bound in
every run.

Cause: node/gateway/surveyor.cpp, Surveyor::Serve, makes a whole ClusterStatus for each call, with
an entry for every step, in one turn of the control thread. Nothing bounds how many it holds, or how
many of their replies wait unsent: HasRoomForLongReply is asked only for declarations. Meanwhile
pings go unanswered, so the callers leave for other nodes, and have those do the same work.

Rule: every reply that grows with the ledger takes its turn at one bounded room, and calls that wait
together share one answer. A caller that wants only the nodes or one stream is sent only that.
"""

import subprocess

from lab import MIB, SLUICE, Lab, expect, open_bug
from lab.deep_backlogs import leave_backlog
from lab.memory import peak_of

BACKLOG = 20_000
TASKS = 128
MEMORY = 192 * MIB


@open_bug("statuses_of_a_backlog_pass_memory", by_chance=True)
def test_statuses_of_a_backlog_pass_memory(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, "--memory", MEMORY)
    cluster.start_all()
    leave_backlog([f"s{n}" for n in range(8)], BACKLOG // 8)
    cluster.status()

    def peak() -> int:
        return max(peak_of(cluster, node) for node in cluster.running())

    assert peak() <= MEMORY
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    count = TASKS if trigger else 1
    tasks = [lab.spawn(SLUICE, "wait", "--wait", 60, **quiet) for _ in range(count)]
    codes = [task.wait() for task in tasks]
    print(f"{peak() / MIB:.0f} MiB; {codes.count(0)} of {len(codes)} succeeded")
    expect(peak() <= MEMORY, f"a node of {MEMORY // MIB} MiB took {peak() / MIB:.0f}")
