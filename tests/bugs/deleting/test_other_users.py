"""Nothing that another user has put in a shared place is believed, or written to."""

import os
import shutil
import signal
import sys
import time
from pathlib import Path
from subprocess import PIPE

from operating import OTHER_USER, SharedFolder, give_away, gives_all, refuses, spill

from lab import MIB, Lab, expect


def test_recreated_folder_trusted(lab: Lab) -> None:
    cluster = lab.up("--flash", "256MiB", "--flash-dir", lab.folder / "scratch")
    cluster.await_protected(3)
    (node,) = cluster.nodes(0)
    memory, flash = map(Path, node["data_dirs"])
    os.kill(node["pid"], signal.SIGSTOP)  # It would make its folders again first.
    for folder, written in ((memory, memory / "log"), (flash, flash)):
        shutil.rmtree(folder)
        written.mkdir(parents=True)
        for number in range(50):
            (written / f".draft-{number}").touch(0o666)
        give_away(folder)
    os.kill(node["pid"], signal.SIGCONT)
    steps = spill(cluster)
    files = [path for folder in (memory, flash) for path in folder.rglob("*") if path.is_file()]
    expect(not any(path.stat().st_size for path in files), "the other user has the node's data")
    cluster.kill(0)
    cluster.up()
    assert gives_all(cluster, steps)


def test_foreign_key_adopted(lab: Lab) -> None:
    theirs = SharedFolder(lab)
    theirs.start()
    theirs.folder.rename(lab.folder / "theirs")
    theirs.folder.mkdir()
    for name in ("cluster.json", "cluster.key"):
        give_away(shutil.copy(lab.folder / "theirs" / name, theirs.folder / name))
    theirs.folder.chmod(0o1777)
    mine = SharedFolder(lab, "--memory-dir", "/dev/shm/mine")
    expect(refuses(mine.node(3)), "the node took their key")
    for command in (["wait", "--dir", str(mine.folder), "--run", "1"], ["status"]):
        refusal = mine.sluice(*command, "--wait", 3)
        expect(refusal.code == 1 and "another user" in refusal.err, refusal)


def test_down_trusts_foreign_log(lab: Lab) -> None:
    """Their log has a longer history, and no steps."""
    theirs = lab.up(name="theirs")
    for step in range(40):
        theirs.put(step, b"x")
        theirs.release(step).must()
    log = Path(theirs.kill()[0]["data_dirs"][0], "log")
    cluster = lab.up("--flash", "256MiB")
    steps = spill(cluster)
    name = Path(cluster.nodes(0)[0]["data_dirs"][0])
    cluster.power_off()
    shutil.copytree(log, name / "log")
    give_away(name)
    expect(cluster.sluice("down", "--dir", cluster.folder).code == 1, "it believed their log")
    cluster.up()
    expect(gives_all(cluster, steps), "a step is gone")


def test_get_changes_group(lab: Lab) -> None:
    """A file that only a project's group may read is replaced."""
    cluster = lab.up()
    cluster.put(0, b"embargoed")
    out = lab.folder / "out"
    out.touch(0o640)
    give_away(out)
    os.chown(out, 0, OTHER_USER)
    cluster.sluice("get", "s", 0, "--consumer", 0, "-o", out).must()
    expect(out.stat().st_gid == OTHER_USER, "it has the user's own group")


def test_a_lease_on_a_leftover_stalls_no_client(lab: Lab) -> None:
    """Opening a leased file waits for its holder, for 45 s by default."""
    cluster = lab.up()
    leased = Path(f"/dev/shm/.sluice-flow-{os.geteuid()}-leased")
    leased.touch()
    holder = (
        "import fcntl, os, signal\n"
        "signal.signal(signal.SIGIO, signal.SIG_IGN)\n"
        f"fcntl.fcntl(os.open('{leased}', os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_RDLCK)\n"
        "print('leased'); input()"
    )
    rank = lab.spawn(sys.executable, "-uc", holder, stdin=PIPE, stdout=PIPE)
    assert rank.stdout is not None
    assert rank.stdout.readline()
    began = time.monotonic()
    cluster.put(0, bytes(MIB))
    expect(time.monotonic() - began < 30, "the put waited for the lease")
