"""A rank is not late while it pauses between tries of a put that another stream refuses."""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import NotYetError


def test_rank_that_backs_off_is_late(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client, limited = cluster.connect(), declaration(8, queue_limit=1)
    fields, diagnostics = client.writer("s"), client.writer("d")
    diagnostics.put(0, filled(8), limited)
    fields.put(0, filled(4), declaration(8, fill_timeout=2), seal=False)
    with ThreadPoolExecutor() as pool:
        told = pool.submit(error_of, cluster.connect().reader("s", "g", timeout=8).next)
        while not told.done():
            assert error_of(lambda: diagnostics.put(1, filled(8), limited, timeout=0.3))
            time.sleep(3 if trigger else 0.5)
    expect(isinstance(told.result(), NotYetError), told.result())
