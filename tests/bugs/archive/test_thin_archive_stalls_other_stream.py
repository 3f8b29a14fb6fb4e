"""Steps before the first multiple of `--every` yield their room to other streams too."""

import numpy as np

from lab import MIB, Lab, declaration, error_of, expect, noise
from lab.archives import start_archive


def test_thin_archive_stalls_other_stream(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 6)
    cluster.sluice("subscribe", "s", "archive", "--from-oldest").must()
    archiver = start_archive(lab, "--every", 24, *([] if trigger else ["--trust-filters"]))
    client = cluster.connect()
    hours, dumps = client.writer("s"), client.writer("dumps", timeout=30)
    for hour in range(1, 21):
        field = np.frombuffer(noise(4 * MIB, hour), np.uint8)
        hours.put(hour, {"a": field}, declaration(field.size, consumers={}))

    dump = np.frombuffer(noise(64 * MIB), np.uint8)
    error = error_of(lambda: dumps.put(0, {"a": dump}, declaration(dump.size)))
    assert archiver.poll() is None
    expect(error is None, error)
