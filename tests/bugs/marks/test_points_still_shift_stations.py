"""`get --points` refuses a table in which a station lacks an index."""

from pathlib import Path

import numpy as np

import sluice
from lab import Lab, expect

# What was saved, what a sound file has, and whether the first means the same.
FILES = [
    ("14\t\n15\t\n", "14\t9\n15\t3\n", False),
    ('"1,204"\n"2,310"\n', '"1204"\n"2310"\n', True),
    ("14,9\n,\n15,3\n", "14,9\n1,1\n15,3\n", False),
    ("14\n###\n15\n", "14\n2000\n15\n", False),
]


def test_points_still_shift_stations(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    layout = sluice.Declaration([sluice.Array("t", "int32", (20, 3000))], consumers={"g": 1})
    with cluster.connect().writer("s") as model:
        model.put(0, {"t": np.arange(60000, dtype="int32").reshape(20, 3000)}, layout)

    def get(text: str) -> bytes | None:
        Path("points").write_text(text)
        got = cluster.sluice(
            "get", "s", 0, "--observe", "--array", "t", "--points", "points", "-o", "got"
        )
        return Path("got").read_bytes() if got.code == 0 else None

    misread = []
    for saved, sound, is_alike in FILES:
        right = get(sound)
        assert right
        if trigger and get(saved) not in (None, right if is_alike else None):
            misread.append(saved)
    expect(not misread, f"other points were read for {misread}")
