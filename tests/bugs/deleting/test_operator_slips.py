"""Commands that are run twice, elsewhere or by root."""

import shutil
import signal
import subprocess
from pathlib import Path

from operating import OTHER_USER, SharedFolder, give_away, stop

from lab import PATIENCE, SLUICE, Lab, eventually, expect, run, wait_until


def test_down_asks_other_founding(lab: Lab) -> None:
    """A stopped node's steps are not vouched for by a cluster that was founded anew beside it."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"kept")
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    for node in range(3):
        cluster.start(node, "--state-dir", f"trial-{node}", "--memory-dir", "/dev/shm/trial")
    cluster.accept_loss(0, 1, 2)
    cluster.await_protected(3)
    down = cluster.sluice("down", "--dir", cluster.state_folder(0))
    expect(down.code == 1, "step 0 was deleted without --discard")


def test_restarted_holder_holds_nothing(lab: Lab) -> None:
    """`discard-on-exit` is killed and run again. It then keeps the data."""
    cluster = lab.use(SharedFolder(lab))
    nodes = cluster.start()
    cluster.put(0, b"kept")

    def hold() -> list["subprocess.Popen[bytes]"]:
        words = [SLUICE, "discard-on-exit", "--dir", cluster.folder, "--run", 1, "--id"]
        return [lab.spawn(*words, node) for node in range(3)]

    holders = hold()
    arenas = list(Path("/dev/shm").glob("*/arena"))
    wait_until(lambda: all(arena.is_symlink() for arena in arenas), "the holders")
    stop(holders, signal.SIGKILL)
    hold()
    expect(eventually(lambda: all(arena.exists() for arena in arenas)), "they hold nothing")
    stop(nodes)
    cluster.start()
    expect(cluster.gives(0, b"kept"), "a restart of the nodes lost step 0")


def test_drain_by_root_takes_cluster_file(lab: Lab) -> None:
    """An administrator drains a node of a user's cluster, which its owner can still use."""
    cluster = lab.up("--nodes", 4)
    give_away(cluster.file)
    cluster.sluice("drain", 3).must()
    expect(cluster.file.stat().st_uid == OTHER_USER, "only root can read cluster.json now")


def test_shared_folder_refuses_new_host(lab: Lab) -> None:
    """Each node in turn goes on from another host, and clients still find the step."""
    cluster = lab.use(SharedFolder(lab))
    nodes = [cluster.node(node, host=f"h{node}") for node in range(3)]
    cluster.await_protected(3)
    cluster.put(0, b"kept")

    def moves(node: int, address: str) -> bool:
        stop([nodes[node]])
        shutil.rmtree(next(Path("/dev/shm").glob(f"*-{node}-memory")))
        options = ["--interface", address, *(["--discard"] if node == 2 else [])]
        nodes[node] = cluster.node(node, "1", *options, host=f"spare{node}")
        return cluster.reaches(
            lambda status: status["protected"] and address in status["nodes"][node]["address"]
        )

    for node in range(3):
        expect(moves(node, f"127.9.9.{node + 1}"), f"node {node} did not come back")
    expect(cluster.gives(0, b"kept"), "step 0 is gone")
    stop(nodes)
    shutil.rmtree(next(Path("/dev/shm").glob("*-0-memory")))  # Another machine would not have it.
    expect(cluster.node(0, host="other-job").wait(PATIENCE) == 1, "it took over a stopped run")


def test_failed_add_breaks_up(lab: Lab) -> None:
    """A node that could not start is not one that every later `up` must start."""
    memory = lab.tmpfs("memory", "200m")
    cluster = lab.up("--memory-dir", memory)
    run("cp", "/dev/zero", memory / "other-files")
    assert cluster.sluice("add", "--dir", cluster.folder).code == 1
    again = cluster.sluice("up", "--dir", cluster.folder)
    expect(again.code == 0, again)
    (memory / "other-files").unlink()
    assert cluster.sluice("add", "--dir", cluster.folder).must().text == "3\n"


def test_down_ignores_cluster_file(lab: Lab) -> None:
    """`down` does not report success where it has stopped nothing."""
    cluster = lab.up()
    down = cluster.sluice("down", "--dir", cluster.file, "--discard")
    expect(down.code != 0 and "is a file" in down.err, down)
    mistyped = cluster.sluice("down", "--dir", "typo")
    expect("does not exist" in mistyped.text, mistyped)


def test_up_misreads_typed_options(lab: Lab) -> None:
    """Blanks after commas make no other hosts, and a port that is too high is named."""
    cluster = lab.up("--hosts", "a, b, a")
    expect([node["host"] for node in cluster.status()["nodes"]] == ["a", "b", "a"], "other hosts")
    refused = run(SLUICE, "up", "--dir", "other", "--metrics-port", 65535)
    expect(refused.code == 2 and "65535" in refused.err, refused)


def test_larger_run_refused(lab: Lab) -> None:
    """A new run replaces a smaller one that was stopped with no step."""
    cluster = lab.use(SharedFolder(lab))
    stop(cluster.start())
    larger = [cluster.node(node, "2", founders=4) for node in range(4)]
    waiting = lab.spawn(SLUICE, "wait", "--dir", cluster.folder, "--run", 2)
    assert eventually(lambda: any(process.poll() is not None for process in [waiting, *larger]))
    expect(waiting.poll() == 0, f"the nodes exited with {[node.poll() for node in larger]}")


def test_usr1_destroys_steps(lab: Lab) -> None:
    """The job's warning reaches its steps too, as from `scancel --signal` without `--batch`."""
    cluster = lab.use(SharedFolder(lab))
    words = [SLUICE, "discard-on-exit", "--dir", cluster.folder, "--run", 1, "--id"]
    holders = [lab.spawn(*words, node) for node in range(3)]
    nodes = cluster.start()
    cluster.put(0, b"unread")
    arenas = list(Path("/dev/shm").glob("*/arena"))
    wait_until(lambda: all(arena.is_symlink() for arena in arenas), "the holders")
    for process in nodes + holders:
        process.send_signal(signal.SIGUSR1)
    stop(nodes)
    cluster.start()
    expect(cluster.gives(0, b"unread"), "step 0 is gone")


def test_get_replaces_dangling_link(lab: Lab) -> None:
    """As the shell's `>` does, `get -o` makes the file that a link names."""
    cluster = lab.up()
    cluster.put(0, b"data")
    Path("link").symlink_to("target")
    cluster.sluice("get", "s", 0, "--consumer", 0, "-o", "link").must()
    expect(Path("link").is_symlink() and Path("target").read_bytes() == b"data", "it was replaced")
