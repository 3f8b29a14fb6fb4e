"""A program forks while one of its threads is in `nc_sync`.

One thread writes the output, and the main one starts a process that reads an input file, which is
not for Sluice. With real files the child reads it. Here it hangs for ever in `nc_open`. The window
is as long as a put takes, and so is wide while the cluster is full or slow.

Cause: `Enter` (bindings/netcdf/format/entry.cpp) takes `Turn()` for every open, and a forked child
inherits that mutex locked by a thread that it does not have.

Rule: give the child a new mutex, by `pthread_atfork` or when `Process::This` sees another pid.
"""

from lab import Lab, expect, open_bug, run
from lab.netcdf_models import launch, model

MODEL = """
import multiprocessing, threading
nodes, overlaps = {}, {}
file = create()
write(file, 0, 1)
file.sync()
for pid in nodes:
    os.kill(pid, signal.SIGSTOP)
write(file, 1, 2)
output = threading.Thread(target=file.sync)
analysis = multiprocessing.get_context("fork").Process(target=netCDF4.Dataset, args=["input.nc"])
if not overlaps:
    analysis.start()
output.start()
output.join(1)
if overlaps:
    analysis.start()
for pid in nodes:
    os.kill(pid, signal.SIGCONT)
output.join()
file.close()
analysis.join(20)
print(analysis.exitcode)
analysis.kill()
"""


@open_bug("child_inherits_the_layers_lock")
def test_child_inherits_the_layers_lock(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    run(*model("leg([7], 'input.nc')"), quiet=True).must()
    ended = launch(MODEL.format([node["pid"] for node in cluster.nodes()], trigger)).must()
    expect(ended.text == "0\n", "the child still hangs, 20 s after the file was closed")
