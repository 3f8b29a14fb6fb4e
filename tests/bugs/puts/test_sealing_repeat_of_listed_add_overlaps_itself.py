"""A sealing put may repeat a draft's add against an index list."""

import numpy as np

import sluice
from lab import Lab, error_of, expect


def test_sealing_repeat_of_listed_add_overlaps_itself(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array(name, "float32", 10) for name in "uv"]
    layout = sluice.Declaration([*arrays, sluice.Array("t", "f8", 100_000)], consumers={"g": 1})
    cells = sluice.IndexList([3, 1, 5])
    u = sluice.Piece("u", np.ones(3, "float32"), cells)
    v = sluice.Piece("v", np.ones(3, "float32"), cells if trigger else sluice.IndexList([3, 1, 6]))
    t = sluice.Piece("t", np.ones(100_000))

    writer = client.writer("s", run="model")
    draft = writer.begin(0, layout)
    for piece in u, v, t:  # The last is large, so all three are saved.
        draft.add([piece])
    draft.drop()
    writer.detach()

    writer = client.writer("s", run="model")
    for piece in t, u:
        writer.put(0, [piece], layout, seal=False)
    error = error_of(lambda: writer.put(0, [v], layout))
    expect(error is None, f"an identical repeat is refused: {error}")
