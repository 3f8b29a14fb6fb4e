"""A Python program that is stopped in the middle of a record, and closes its file as it goes.

A close "in a signal's handler or as the program exits" must not deliver an unfinished record unless
the program then ends with 0. The two usual ways to do that in Python deliver it all the same: a
handler of SIGTERM that closes and exits, and `atexit.register(file.close)` with `sys.exit(1)`.
Readers and the archive get a step whose `v` is all fill values, nothing is said, and a restart that
appends keeps it.

Cause: `ThreadMayBeFailing` (bindings/netcdf/layer/unwinding.cpp). Python runs a handler from its
own loop, so the stack has no signal's frame. It runs `atexit` before `Py_IsFinalizing` is true and
before C's `exit`, and a `SystemExit` sets no `sys.last_value`.

Rule: also count as failing a close whose C stack has `Py_FinalizeEx`, or `PyErr_CheckSignals` and
the like, or whose Python stack has a function that `signal.getsignal` gives.
"""

import pytest

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

HALF = "file = create(); write(file, 0, 1); write(file, 1, 2); write(file, 2, 3, 'u')\n"
ENDS = {
    "handler": """
def stop(number, frame):
    file.close()
    sys.exit(143)
signal.signal(signal.SIGTERM, stop)
os.kill(os.getpid(), signal.SIGTERM)
""",
    "atexit": "import atexit; atexit.register(file.close); sys.exit(1)",
}


@open_bug("python_handler_delivers_half_a_record")
@pytest.mark.parametrize("end", ENDS)
def test_python_handler_delivers_half_a_record(lab: Lab, trigger: bool, end: str) -> None:
    cluster = lab.up("--nodes", 3)
    assert launch(HALF + (ENDS[end] if trigger else "with file: sys.exit(1)")).code != 0
    got = firsts(in_stream(cluster, "v"))
    expect(got == [1, 2], f"the program failed, and readers get v = {got}")
