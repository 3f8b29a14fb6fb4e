"""The default timeout does not end a put that moves, though no fragment arrives within a minute."""

import subprocess
import sys

from lab import MIB, Lab, expect, run
from lab.links import WORKERS_HOST, routed_cluster

MODEL = f"""import os, numpy, sluice, lab
values = numpy.frombuffer(os.urandom({2 * MIB}), "uint8")
sluice.connect().writer("s").put(0, {{"a": values}}, lab.declaration(values.size, fill_timeout=600))
"""


def test_slow_link_times_out_moving_put(lab: Lab, trigger: bool) -> None:
    cluster, network = routed_cluster(lab)
    place = network.on(WORKERS_HOST)
    if trigger:
        card = run(*place, "ip", "route", "show", "default").must().text.split()[4]
        run(*place, "ip", "link", "set", card, "mtu", 1500).must()  # No packet may pass the burst.
        limit = ["root", "tbf", "rate", "100kbit", "burst", "4kb", "limit", "16kb"]
        run(*place, "tc", "qdisc", "add", "dev", card, *limit).must()
    model = lab.spawn(*place, "env", f"SLUICE_CLUSTER={cluster.file}", sys.executable, "-c", MODEL)
    try:
        expect(model.wait(80) == 0, "the put has failed")
    except subprocess.TimeoutExpired:
        assert trigger
