"""A failure fails the launch, though the disk is too full for any word of it."""

import os
from pathlib import Path

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

SCRIPT = """
def second():
    try:
        with reopen() as file:
            write(file, 1, 2)
    except (OSError, RuntimeError) as error:
        print("warning:", error)
in_turn(lambda: leg([1]))
if {}:
    import time
    while os.listdir(os.environ["SLUICE_NETCDF"] + "/streams"):  # Its room is about to be freed.
        time.sleep(0.05)
    os.system("cat /dev/zero > ballast 2> /dev/null")
in_turn(second)
"""


def test_full_disk_hides_a_failure(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    os.chdir(lab.tmpfs("work", "1m"))
    ended = launch(SCRIPT.format(trigger))
    assert ("warning" in ended.text) == Path("ballast").exists() == trigger
    got = firsts(in_stream(cluster))
    expect(ended.code != 0 or got == [1, 2], f"the launch gave 0, and the stream has only {got}")
