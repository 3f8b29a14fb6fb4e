"""Unless it is asked to, an archive stores no number that xarray would show for a missing one."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, opened, put_and_archive


def test_missing_large_integers_read_as_data(lab: Lab, trigger: bool) -> None:
    cluster, ids = lab.up(), 2**60 + np.arange(4)
    arrays = [sluice.Array("id", "int64", 4)]
    steps = [(arrays, {"id": ids}), (arrays, {"id": ids[: 3 if trigger else 4]})]
    is_refused = put_and_archive(cluster, steps) is None
    shown = set(opened()["id"].values.ravel().tolist())
    expect(shown == set(ids.tolist()), f"the ids {ids} read as {shown}")

    assert is_refused == trigger
    if trigger:
        assert "--exact-integers" in archive(cluster).err
        archive(cluster, "--exact-integers").must()
        stored = opened()["id"]
        assert stored.values[1].tolist() == [*ids[:3], stored.attrs["sluice_missing_value"]]
