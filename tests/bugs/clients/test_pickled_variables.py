"""Variables in other processes."""

import multiprocessing
import pickle

import numpy as np

from lab import PATIENCE, Lab, declaration, error_of, eventually, expect, filled
from sluice import errors


def test_freed_variable_hangs_pool(lab: Lab) -> None:
    """A task whose variable's step has been freed raises that, and does not hang its pool."""
    with multiprocessing.get_context("fork").Pool(1) as pool:
        client = lab.up().connect()
        client.writer("s").put(0, filled(4), declaration(4))
        variable = client.observer("s").latest()["a"]
        client.reader("s", "g").release(0)
        task = pool.apply_async(np.sum, [variable])
        expect(eventually(task.ready, 10), "the task never ended")
        expect(isinstance(error_of(task.get), errors.AlreadyFreedError), "it gave something else")


def test_workers_keep_old_cluster(lab: Lab) -> None:
    """A worker that has read one cluster's variable reads that of the next in the same folder."""
    with multiprocessing.get_context("fork").Pool(1) as pool:
        for value in 1, 2:
            cluster = lab.up()
            client = cluster.connect()
            client.writer("s").put(0, filled(4, value), declaration(4))
            step = client.reader("s", "g").next()
            step.timeout = 10
            task = pool.apply_async(np.sum, [step["a"]])
            task.wait(PATIENCE if value == 1 else 15)
            expect(
                task.ready() and task.successful() and np.equal(task.get(), 4 * value),
                f"run {value}",
            )
            cluster.sluice("down", "--dir", cluster.folder, "--discard").must()


def test_a_rewound_variable_says_so_at_once(lab: Lab) -> None:
    """Its step was complete, so a worker does not wait for it."""
    client = lab.up().connect()
    client.writer("s").put(0, filled(4), declaration(4))
    pickled = pickle.dumps(client.observer("s", timeout=None).latest()["a"])
    client.rewind("s", 0)
    variable = pickle.loads(pickled)
    expect(isinstance(error_of(variable.read), errors.RewoundError), "it gave something else")


def test_worker_keeps_broken_client(lab: Lab) -> None:
    """A worker whose client has run out of memory reads again once there is some."""
    lab.up("--memory", "256MiB")
    worker = lab.rank("""
        import pickle, resource
        client.writer("s").put(0, filled(16 * MIB, 7), declaration(16 * MIB))
        variable = pickle.loads(pickle.dumps(client.observer("s").latest()["a"]))
        out = np.zeros(32 * MIB, np.uint8)[::2]
        variable[0]
        used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (used, resource.RLIM_INFINITY))
        error = error_of(lambda: variable.read(out=out))
        resource.setrlimit(resource.RLIMIT_AS, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        assert "connect again" in str(error), error
        print()
        assert variable[1] == 7
    """)
    expect(worker.wait() == 0, "it could read no more")
