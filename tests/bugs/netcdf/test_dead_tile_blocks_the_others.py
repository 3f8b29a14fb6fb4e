"""A tile is killed while it decides where a leg begins, and the retried leg waits and fails.

The kernel kills the first tile as it makes its folder. Any kill before its decision would do, as
during a slow rewind.

Cause: `WordOfFirstTile` in bindings/netcdf/layer/claims.cpp elects a speaker by `mkdir`, with no
lease, and nobody may take its place.

Rule: a waiter replaces a speaker that has gone, as a lock that ends with its process would allow.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_legs import firsts, launch

KILLED_LEG = """
import fcntl, glob
(folder,) = glob.glob(".sluice-netcdf/launch-*")
os.makedirs(f"{folder}/remarks", exist_ok=True)  # So that the next thing made is the decision's.

def first_tile():
    watched = os.open(folder, os.O_RDONLY)
    fcntl.fcntl(watched, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(watched, fcntl.F_NOTIFY, fcntl.DN_CREATE)
    tile(0, [3, 4])

assert os.waitpid(start(first_tile), 0)[1] == signal.SIGKILL
assert glob.glob(f"{folder}/start-*"), os.listdir(folder)
print("killed", flush=True)
"""


@open_bug("dead_tile_blocks_the_others")
def test_dead_tile_blocks_the_others(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("sys.exit(leg([1, 2]))").must()
    ended = launch((KILLED_LEG if trigger else "") + "sys.exit(leg([3, 4]))", "--wait", 10)
    assert ("killed" in ended.text) == trigger
    expect(firsts(cluster) == [1, 2, 3, 4], ended.err[-400:])
