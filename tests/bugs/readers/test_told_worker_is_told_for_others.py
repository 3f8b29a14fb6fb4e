"""A worker that has been told of a rewind is not told of it again when it restarts.

Four workers have each had a discarded step. One returns as it was, is told, and redoes a step. Each
of its next three starts is told again, and the three others, now with other arguments, are not.

Cause: `NoteWorkerArrived` in src/core/streams/worker_news.cpp takes any name that is owed nothing
for a new worker, also one that has confirmed this very rewind.

Rule: only a name that the group has not told of a rewind takes over another's word of it.
"""

import subprocess
import sys

from lab import Lab, declaration, expect, filled, open_bug

PROGRAM = """
import sluice
worker, told = sluice.connect().worker("s", "plots"), False
try:
    worker.next().release()
except sluice.errors.RewoundError:
    told = True
    worker.next().release()
print(told)
"""


@open_bug("told_worker_is_told_for_others", by_chance=True)
def test_told_worker_is_told_for_others(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()

    def put() -> None:
        with client.writer("s") as model:
            for step in range(4):
                model.put(step, filled(8), declaration(8, consumers={}))

    def is_told(name: str) -> bool:
        worker = lab.spawn(sys.executable, "-c", PROGRAM, name, stdout=subprocess.PIPE)
        return bool(worker.communicate()[0] == b"True\n")

    put()
    with client.worker("s", "plots"):  # So the group has had two at once.
        assert not any(map(is_told, "abcd" if trigger else "aaaa"))
    client.rewind("s", 0)
    put()
    told = [is_told("a") for _ in range(4)]
    expect(told == [True, False, False, False], told)
