"""A worker that has always run alone is told of a rewind once, as in 0.6.0.

Its loop says `worker = client.worker(...)` for each step. It is told, redoes step 0, and is
then told again. If it discards its results from the error's step on, as the table of errors says,
the new result of step 0 is gone, and that step never comes again.

Cause: Python makes the new handle before it frees the old one. So `NameWorker` in
src/client/worker_names.cpp gives the loop two names in turn, and each is owed the rewind.

Rule: a process that has confirmed a rewind is not told of it through a handle that it opens later.
"""

from lab import Lab, declaration, expect, filled, open_bug
from sluice.errors import RewoundError


@open_bug("lone_worker_is_told_twice")
def test_lone_worker_is_told_twice(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    results: set[int] = set()
    told = 0
    for attempt in range(2):
        if attempt > 0:
            client.rewind("s", 0)
        with client.writer("s") as model:
            for number in range(4):
                model.put(number, filled(8), declaration(8, consumers={}))
        for _ in range(4):
            worker = client.worker("s", "plots")
            try:
                step = worker.next()
            except RewoundError as error:
                told += 1
                results -= set(range(error.step or 0, 4))
                step = worker.next()
            results.add(step.number)
            step.release()
            if not trigger:
                worker.close()
    expect(told == 1 and len(results) == 4, f"told {told} times, and has results of {results}")
