"""A launch that has put nothing does not end a stream which a running launch writes."""

from pathlib import Path

from lab import Lab, expect, wait_until
from lab.netcdf_models import command_of, launch, stream_of
from sluice.errors import NotYetError

MODEL = """
import time
with create() as file:
    write(file, 0, 1)
    write(file, 1, 2)
    file.sync()
    open("synced", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.05)
    write(file, 2, 3)
"""


def test_look_at_a_stub_ends_running_stream(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    model = lab.spawn(*command_of(MODEL))
    wait_until(Path("synced").exists, "two records")
    launch(f"netCDF4.Dataset('his.nc', {'r+' if trigger else 'r'!r}).close()")

    has_ended = True
    try:
        for step in cluster.connect().reader(stream_of(), "test", timeout=2):
            step.release()
    except NotYetError:
        has_ended = False
    Path("go").touch()
    assert model.wait() == 0
    expect(not has_ended, "the consumer got the stream's end while the model was running")
