"""A node stays within `--memory`, and answers `status`, behind a deep backlog too.

Behind 20,000 small steps, 128 processes each ask for the status once, as the tasks of a job that
begin with `sluice wait` do.
"""

import subprocess

from lab import MIB, SLUICE, Lab, expect
from lab.deep_backlogs import leave_backlog
from lab.memory import peak_of

BACKLOG = 20_000
TASKS = 128
MEMORY = 192 * MIB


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
    expect(not any(codes), f"only {codes.count(0)} of {len(codes)} commands succeeded")
