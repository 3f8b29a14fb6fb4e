"""Readers never get `incomplete` for a rank that hangs in a signal handler.

Promise: readers get `incomplete` once a step has had no bytes for its fill timeout, unless the
missing rank is putting or is held up by a put (docs/model.md).
Trigger: a rank of a coupled model waits in Next for its forcing, and gets a signal whose handler
never returns, as when one that prints a traceback or ends MPI deadlocks. It is in no put.
"""

import subprocess
from pathlib import Path

from lab import Lab, declaration, error_of, expect, filled, wait_until
from sluice.errors import IncompleteError

RANK = r"""
#include <sluice/client.h>
#include <unistd.h>

#include <csignal>

int main() {
  std::signal(SIGTERM, [](int) {
    for (write(1, "\n", 1);;) pause();
  });
  const auto client = sluice::Client::Connect().value();
  const auto writer = client.OpenWriter("s", 1).value();
  const auto forcing = client.OpenReader("forcing", "g", 0).value();
  for (write(1, "\n", 1);;) (void)forcing.Next();
}
"""


def test_hung_signal_handler_hides_late_rank(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    source = lab.folder / "rank.cpp"
    source.write_text(RANK)
    rank = lab.spawn(lab.compile(source), stdout=subprocess.PIPE)
    assert rank.stdout
    assert rank.stdout.readline()
    wait_until(lambda: "poll" in Path(f"/proc/{rank.pid}/wchan").read_text(), "its Next")
    if trigger:
        rank.terminate()
        assert rank.stdout.readline()

    writer = client.writer("s", 0)
    writer.put(0, filled(1), declaration(2, participants=2, fill_timeout=2), start=(0,))
    error = error_of(client.reader("s", "g", timeout=30).next)
    expect(isinstance(error, IncompleteError), f"after 15 fill timeouts: {error!r}")
