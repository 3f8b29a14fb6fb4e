"""Sets what `sluice check` foretells beside the stall of `sluice bench`. No suite runs it.

tests/bugs/run.sh tests/bugs/sites/measure_check.py -s
"""

import json
from pathlib import Path

import pytest
from checking import launch

from lab import MIB, Lab, Network, Nodes

CHECKING = 4  # Nodes, and hosts that check.
FIRST_HOST = 20


@pytest.mark.parametrize(
    ("host_rate", "node_rate", "hosts", "step_mib", "period", "values"),
    [
        ("1gbit", "200mbit", 8, 256, "2s", "noise"),
        ("100mbit", "1gbit", 8, 128, "2s", "noise"),
        ("400mbit", "400mbit", 12, 384, "1500ms", "noise"),
        ("1gbit", "500mbit", 6, 48, "250ms", "noise"),
        ("1gbit", "200mbit", 8, 256, "2s", "sea"),
    ],
)
def test_forecast(
    lab: Lab, host_rate: str, node_rate: str, hosts: int, step_mib: int, period: str, values: str
) -> None:
    network = Network()
    places = [network.on(FIRST_HOST + host) for host in range(hosts)]
    for host in range(hosts):
        network.cap(FIRST_HOST + host, host_rate)
    for node in range(FIRST_HOST):
        network.on(node)
        network.cap(node, node_rate)

    def start(nodes: int, name: str) -> Nodes:
        cluster = lab.nodes(nodes, "--memory", "384MiB", network=network, name=name)
        cluster.start_all()
        return cluster

    def end(cluster: Nodes) -> None:
        cluster.power_off(*cluster.running())

    cluster = start(CHECKING, "checked")
    model = ["--step", step_mib * MIB, "--period", period, "--model-hosts", hosts]
    checked = launch(places[:CHECKING], "check", "--cluster", cluster.file, *model, "--json")
    end(cluster)
    workload = {
        "name": "model",
        "steps": 5,
        "values": values,
        "cluster": {"nodes": CHECKING, "memory": "384MiB"},
        "arrays": [{"name": "t", "dtype": "float64", "shape": [step_mib // 8, 1024, 1024]}],
        "producers": {"grid": [1, hosts, 4], "lockstep": True},
        "consumers": [{"name": "analysis", "grid": [1, hosts, 1]}],
    }
    Path("model.json").write_text(json.dumps(workload))
    for row in json.loads(checked[0].out)["forecasts"]:
        if row["nodes"] > FIRST_HOST:
            continue
        cluster = start(row["nodes"], f"of-{row['nodes']}")
        words = ["bench", "model.json", "--json", "--cluster", cluster.file, "--coordinator"]
        timed = launch(places, *words, f"{network.address(FIRST_HOST)}:7100")[0].must()
        end(cluster)
        stall = json.loads(timed.out)["stall_ms"]["p50"] / 1000
        foretold = f"{row['stall_at_best_s']:.3f} to {row['stall_s']:.3f} s"
        print(f"{row['nodes']} nodes: foretold {foretold}, took {stall:.3f} s")
