"""A restart neither rewinds nor continues another run's stream of the same name.

Run a began in an earlier cluster. In today's, run b has put five records, which nobody has read.
"""

import os

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch


def test_restart_rewinds_another_runs_stream(lab: Lab, trigger: bool) -> None:
    def launch_in(folder: str, program: str) -> int:
        (lab.folder / folder).mkdir(exist_ok=True)
        os.chdir(lab.folder / folder)
        return launch(program, rules="stream = history").code

    lab.up("--nodes", 3)
    assert launch_in("a", "leg([1, 2, 3])") == 0
    cluster = lab.up("--nodes", 3, name="next")
    assert launch_in("b", "leg([11, 12, 13, 14, 15])") == 0
    code = launch_in("a", f"with reopen() as file: write(file, {2 if trigger else 3}, 4)")
    got = firsts(in_stream(cluster, stream="history"))
    expect(got == [11, 12, 13, 14, 15], f"a's launch gave {code}, and b's stream has {got}")
