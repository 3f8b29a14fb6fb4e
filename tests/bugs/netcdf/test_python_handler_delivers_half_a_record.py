"""A Python program that closes its file in a signal's handler or in `atexit`, and fails, delivers
no half record.
"""

import pytest

from lab import Lab, expect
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


@pytest.mark.parametrize("end", ENDS)
def test_python_handler_delivers_half_a_record(lab: Lab, trigger: bool, end: str) -> None:
    cluster = lab.up("--nodes", 3)
    assert launch(HALF + (ENDS[end] if trigger else "with file: sys.exit(1)")).code != 0
    got = firsts(in_stream(cluster, "v"))
    expect(got == [1, 2], f"the program failed, and readers get v = {got}")
