"""A refused record fails the launch, though the file is later opened again and closed."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

AGAIN = """
create().close()
for time in {}:
    try:
        with reopen() as file:
            record = len(file.dimensions["time"])
            file["time"][record] = time
            file["u"][record] = file["v"][record] = 100 + time
    except RuntimeError as error:
        print("warning: no output at", time, error)
"""


def test_later_close_erases_a_failure(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2, 3])").must()
    ended = launch(AGAIN.format([2, 3, 4, 5] if trigger else [2, 3]))
    assert ended.text.count("warning") == 2
    got = firsts(in_stream(cluster))
    expect(
        ended.code != 0, f"two records were refused, the launch gave 0, and the stream has {got}"
    )
