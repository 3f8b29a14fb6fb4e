"""A worker that is down during a rewind is told when it returns, though another has been.

It has released step 1, and keeps that result. The rewind discards step 1, which the model does not
write again.
"""

import subprocess
import sys

import sluice
from lab import Cluster, Lab, declaration, error_of, expect, filled


def test_restarted_worker_misses_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client, layout = cluster.connect(), declaration(8, consumers={})
    client.subscribe("s", "plots")
    with client.writer("s") as model:
        for step in range(2):
            model.put(step, filled(8), layout)
    other = client.worker("s", "plots")
    other.next().release()
    down = lab.rank("client.worker('s', 'plots').next().release(); print(); input()")
    down.kill()
    down.wait()
    client.rewind("s", 1)
    with client.writer("s") as model:
        model.put(2, filled(8), layout)
    if trigger:
        assert isinstance(error_of(other.next), sluice.errors.RewoundError)
        other.next().release()
    error = error_of(cluster.connect().worker("s", "plots").next)
    expect(isinstance(error, sluice.errors.RewoundError), error)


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


def put(cluster: Cluster, steps: range) -> None:
    with cluster.connect() as client, client.writer("s") as model:
        for step in steps:
            model.put(step, filled(8), declaration(8, consumers={}))


def is_told(lab: Lab, name: str) -> bool:
    """Runs a worker's program for one step. Each name has another command line."""
    worker = lab.spawn(sys.executable, "-c", PROGRAM, name, stdout=subprocess.PIPE)
    said = worker.communicate()[0]
    assert worker.returncode == 0
    return bool(said == b"True\n")


def test_a_new_worker_does_not_use_up_the_word_of_another(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    put(cluster, range(4))
    lab.rank("idle = client.worker('s', 'plots'); print(); time.sleep(1000)")
    assert not any(is_told(lab, name) for name in ("a", "a", "b", "c"))
    cluster.connect().rewind("s", 0)
    put(cluster, range(7))
    told = [name for name in ("b", "x", "y", "z", "c", "a", "a") if is_told(lab, name)]
    expect(told == ["b", "x", "y", "c", "a"], told)


def test_a_lone_worker_of_many_jobs_is_told_once(lab: Lab) -> None:
    """If it were told again, it would drop the results that it has made since."""
    cluster = lab.up("--nodes", 3)
    put(cluster, range(2))
    assert not any(is_told(lab, name) for name in "ab")
    cluster.connect().rewind("s", 0)
    put(cluster, range(3))
    expect([is_told(lab, name) for name in "cde"] == [True, False, False], "not told once")


def test_each_work_command_is_told_once(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)

    def work(name: str) -> int:
        return cluster.sluice("work", "s", "plots", "--", "true", name).code

    for step, name in enumerate("ab"):
        put(cluster, range(step, step + 1))
        assert work(name) == 0
    cluster.connect().rewind("s", 0)
    put(cluster, range(1))
    for name in "ab":
        expect([work(name), work(name)] == [5, 5], f"{name} was not told until it confirmed")
        cluster.sluice("confirm", "s", "--group", "plots", "--consumer", 0).must()
        expect([work(name), work("new")] == [0, 0], "one was told again")
