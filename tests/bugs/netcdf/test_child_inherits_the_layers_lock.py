"""A child that is forked while another thread is in `nc_sync` can open files."""

from lab import Lab, expect, run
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


def test_child_inherits_the_layers_lock(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    run(*model("leg([7], 'input.nc')"), quiet=True).must()
    ended = launch(MODEL.format([node["pid"] for node in cluster.nodes()], trigger)).must()
    expect(ended.text == "0\n", "the child still hangs, 20 s after the file was closed")
