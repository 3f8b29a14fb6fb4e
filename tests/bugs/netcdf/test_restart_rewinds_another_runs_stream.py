"""Two runs in different folders have the same rule `stream = history`.

Run a began in an earlier cluster. In today's, run b has put five records, which nobody has read
yet. Then a restarts, and writes its record 2 again. An append would be refused, since the stream
has later steps that are not a's. But this rewinds b's stream: three of b's saved records are
discarded, a's take their places behind b's first two, and both launches exit with 0. If b has fewer
steps than a's notes, a's next leg is added to them, also with exit code 0.

Cause: `Outlet::Choose` (bindings/netcdf/layer/outlet.cpp) returns at once if `start.overwrites`.
`Notes::HaveNamesake` would tell, but `Outlet::Of` asks it only for a file that is read.

Rule: a writer whose notes are of another cluster must refuse a stream that has steps of its own
there, before it rewinds or appends.
"""

import os

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch


@open_bug("restart_rewinds_another_runs_stream")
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
