"""A model that opens its file for each record, and only warns if its output fails.

It is run again from an earlier time, so its first two records are refused. Its later ones come
after the stream's, and are taken. A refusal should fail the launch even if the program ignores it.
Here `sluice run` exits with 0 and ends the stream, which has the old run's values at the times 2
and 3, and the new run's from then on. So is a file forgotten that was left open with half a record,
if the same process has opened and closed it a second time.

Cause: `File::Break` (bindings/netcdf/layer/file.cpp) tells of the failure under the topic "open",
and the next `File::Close` of that file replaces it, since only the last remark of a topic counts.

Rule: a failure that cost a value gets a topic of its own, which nothing takes back.
"""

from lab import Lab, expect, open_bug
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


@open_bug("later_close_erases_a_failure")
def test_later_close_erases_a_failure(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2, 3])").must()
    ended = launch(AGAIN.format([2, 3, 4, 5] if trigger else [2, 3]))
    assert ended.text.count("warning") == 2
    got = firsts(in_stream(cluster))
    expect(
        ended.code != 0, f"two records were refused, the launch gave 0, and the stream has {got}"
    )
