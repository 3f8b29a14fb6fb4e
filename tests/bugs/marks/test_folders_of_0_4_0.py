"""Release 0.4.0 chose other stored types and fill values, and recorded none."""

import numpy as np
import pytest

import sluice
from lab import Cluster, Lab, program_of
from lab.archives import archive, opened

ARRAYS = [
    sluice.Array("named", "int16", 4, attrs={"_FillValue": np.int16(9)}),
    sluice.Array("listed", "float32", 4, attrs={"missing_value": 9.0}),
    sluice.Array("wide", "int64", 4, attrs={"_FillValue": 9}),
    sluice.Array("unsigned", "int8", 4, attrs={"_Unsigned": "true", "_FillValue": np.int8(9)}),
    sluice.Array("signed", "uint8", 4, attrs={"_Unsigned": "false"}),
    sluice.Array("zero", "float32", 4, fill=-0.0),
]
SOUND = [array.name for array in ARRAYS[:4]]
VALUES = {array.name: np.array([0, 200, 9]).astype(array.dtype) for array in ARRAYS}
FOLDERS: dict[str, list[object]] = {
    "steps": ["--arrays", ",".join(SOUND)],
    "periods": ["--arrays", ",".join(SOUND), "--mean", 2, "--max", 2],
    "signed": ["--arrays", "signed"],
    "zero": ["--arrays", "zero"],
}


def put(cluster: Cluster, step: int) -> None:
    layout = sluice.Declaration(ARRAYS, consumers=dict.fromkeys([*FOLDERS, "unread"], 1))
    with cluster.connect().writer("s") as writer:
        writer.put(step, VALUES, layout)


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
def test_folders_of_0_4_0_keep_their_meaning(lab: Lab) -> None:
    before = lab.up(name="old", program=program_of("0.4.0"))
    before.call(lambda old: put(old, 0))
    before.sluice("export", "--to", "saved").must()
    for name, options in FOLDERS.items():
        before.sluice("archive", "s", "--to", name, "--group", name, *options).must()

    cluster = lab.up()
    cluster.sluice("import", "--from", "saved").must()
    step = cluster.connect().observer("s").open(0)
    for name, values in VALUES.items():
        assert step[name][:3].tobytes() == values.tobytes()
        assert len(step[name].holes()) == 1

    cluster = lab.up()
    put(cluster, 1)
    for name, options in FOLDERS.items():
        ended = archive(cluster, "--group", name, *options, to=name)
        if name in VALUES:
            assert ended.code == 1
            assert "the release that began this folder" in ended.err
            continue
        ended.must()
        store = opened(name)
        assert store.get("step_count", store.step).values.tolist() in ([2], [0, 1])
        for variable in SOUND + [f"{each}_max" for each in SOUND if name == "periods"]:
            for row in store[variable].values:
                np.testing.assert_array_equal(row, [0, 200, np.nan, np.nan], variable)
