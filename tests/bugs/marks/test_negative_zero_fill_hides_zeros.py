"""A fill value of -0.0 is zero, so exports and archives do not take it for a mark."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import opened


def test_negative_zero_fill_hides_zeros(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    rain = sluice.Array("rain", "float32", 4, dims="x", fill=-0.0 if trigger else 0.0)
    with client.writer("s") as writer:
        layout = sluice.Declaration([rain], consumers={"g": 1})
        writer.put(0, {"rain": np.array([0, 0, 0, 8], np.float32)}, layout)
    live = client.observer("s").open(0).to_xarray()["rain"].values
    export, archive = lab.folder / "export", lab.folder / "archive"
    cluster.sluice("export", "--to", export).must()
    cluster.sluice("archive", "s", "--to", archive, "--group", "g").must()

    exported = opened(export, group="s/0", consolidated=False)["rain"].values
    archived = opened(archive)["rain"].values[0]
    same = all(shown.tolist() == [0, 0, 0, 8] for shown in (live, exported, archived))
    expect(same, f"the step has {live}, its export {exported} and its archive {archived}")
