"""A tile that is killed while it decides where a leg begins does not hold up the retried leg.

The kernel kills the first tile as it makes its first file for that.
"""

from lab import Lab, expect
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


def test_dead_tile_blocks_the_others(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("sys.exit(leg([1, 2]))").must()
    ended = launch((KILLED_LEG if trigger else "") + "sys.exit(leg([3, 4]))", "--wait", 10)
    assert ("killed" in ended.text) == trigger
    expect(firsts(cluster) == [1, 2, 3, 4], ended.err[-400:])
