"""While a failed put's buffer has the only copy of its values, other values for its boxes are
refused.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_failed_buffered_put_is_repeated_with_new_values(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    layout, model, reader = (
        declaration(8, queue_limit=1),
        client.writer("s"),
        client.reader("s", "g"),
    )
    model.put(0, filled(8), layout)
    arrays = filled(8, 5)
    put = model.start_put(1, arrays, layout, buffer=100, timeout=2)
    put.wait_copied()
    arrays["a"] += 1
    assert isinstance(error_of(put.wait), sluice.errors.RetryableError)
    reader.next().release()
    if not trigger or error_of(model.start_put(1, arrays, layout, buffer=100).wait):
        put.retry()
    got = reader.next()["a"][0]
    expect(got == 5, f"step 1 was started with 5, and has {got}")
