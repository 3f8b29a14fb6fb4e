"""A program that named its cluster by a relative path, and has changed its folder."""

import os
import signal

from lab import Lab, expect


def test_chdir_strands_client(lab: Lab) -> None:
    """A client whose nodes have all left finds the new ones in the cluster file."""
    cluster = lab.up()
    os.chdir(lab.folder)
    (lab.folder / "run").mkdir()
    os.environ["SLUICE_CLUSTER"] = "cluster/cluster.json"
    rank = lab.rank("""
        os.chdir("run")
        writer = client.writer("s")
        print("open")
        sys.stdin.readline()
        error_of(lambda: writer.put(0, filled(4), declaration(4), timeout=10))
    """)
    rank.send_signal(signal.SIGSTOP)
    cluster.kill()  # Or its gateway's news of the new nodes would wait in its socket.
    cluster.up("--nodes", 6)
    cluster.await_protected(6)
    for founder in range(3):
        cluster.sluice("drain", founder).must()
    rank.send_signal(signal.SIGCONT)
    said = rank.communicate(b"\n")[0]
    expect(not said, said)
