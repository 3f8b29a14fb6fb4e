"""A mark that float32 cannot hold is still masked once a put has narrowed it."""

import numpy as np

import sluice
from lab import Lab, error_of, expect
from lab.archives import opened


def test_mark_past_float32_counts_as_data(lab: Lab, trigger: bool) -> None:
    land = -np.finfo(np.float64).max if trigger else -1e20
    cluster = lab.up()
    client = cluster.connect()

    def put() -> None:
        sst = sluice.Array(
            "sst", "float32", 4, dims="x", convertible=True, attrs={"_FillValue": land}
        )
        layout = sluice.Declaration([sst], consumers={"g": 1, "means": 1})
        with client.writer("s") as writer:
            for step in range(2):
                writer.put(step, {"sst": np.array([10, 20, land, 30])}, layout)

    if refusal := error_of(put):
        assert trigger
        assert isinstance(refusal, sluice.errors.InvalidArgumentError)
        return
    step = client.reader("s", "g").open(0)
    assert step["sst"].read(out=np.empty(4))[2] == land, "it is not a mark"
    cluster.sluice(
        "archive", "s", "--to", lab.folder / "means", "--group", "means", "--mean", 2
    ).must()

    found = step["sst"].statistics()
    means = {
        "statistics": found.mean,
        "to_xarray": float(step.to_xarray()["sst"].mean()),
        "archive": float(opened(lab.folder / "means")["sst"].mean()),
    }
    expect(
        found.count == 3 and set(means.values()) == {20}, f"land counts as sea: {found}, {means}"
    )
