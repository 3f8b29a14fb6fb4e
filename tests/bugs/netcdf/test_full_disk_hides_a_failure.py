"""The disk of the run's folder fills up, under a script that only warns if its output fails.

The script runs one program for each record. The second cannot write its notes, so its record is not
saved. `sluice run` should exit with 1, as it does for any other failure that a program ignores. It
exits with 0, and ends the stream, because the word of the failure had to go to the same full disk.

Cause: `Process::Tell` (bindings/netcdf/layer/process.cpp) only prints a remark that it cannot
write, and `ReportOn` (apps/run_report.cpp) takes no remark for no failure. A remark that is cut
short hides all later ones.

Rule: make a failure the default. A file is opened only once its "was open" remark is written, and
otherwise the process leaves a mark that needs no room, such as by deleting a file of the launch's.
"""

import os
from pathlib import Path

from lab import Lab, expect, open_bug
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


@open_bug("full_disk_hides_a_failure")
def test_full_disk_hides_a_failure(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    os.chdir(lab.tmpfs("work", "1m"))
    ended = launch(SCRIPT.format(trigger))
    assert ("warning" in ended.text) == Path("ballast").exists() == trigger
    got = firsts(in_stream(cluster))
    expect(ended.code != 0 or got == [1, 2], f"the launch gave 0, and the stream has only {got}")
