"""A program that outlives its launch is refused, since no archive would get its records."""

from pathlib import Path

from lab import Lab, expect, wait_until
from lab.netcdf_models import ARCHIVE, command_of, firsts, in_archive, in_stream

MODEL = """
import time
from pathlib import Path
if os.fork() == 0:
    leg([1])
    Path("first").touch()
    while {} and not Path("ended").exists():
        time.sleep(0.05)
    try:
        with reopen() as file:
            write(file, 1, 2)
    except OSError:
        Path("refused").touch()
    Path("second").touch()
    sys.exit()
while not Path("first").exists():
    time.sleep(0.05)
if not {}:
    os.wait()
"""


def test_writer_outlives_its_launch(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    assert lab.spawn(*command_of(MODEL.format(trigger, trigger), *ARCHIVE)).wait() == 0
    Path("ended").touch()
    wait_until(Path("second").exists, "the second record")
    wanted = [1] if Path("refused").exists() else [1, 2]
    expect(firsts(in_archive()) == wanted and not in_stream(cluster), "a record is not archived")
    assert not list(Path().glob(".sluice-netcdf/launch-*"))
