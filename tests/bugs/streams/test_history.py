"""`sluice history`, `sluice ls`, and the metrics of steps."""

import json
import time
from http.client import HTTPConnection
from typing import Any

import numpy as np

import sluice
from lab import MIB, Cluster, Lab, Nodes, eventually

NAME = 'sea "1"\n'
LAYOUT = sluice.Declaration(
    [
        sluice.Array("temp", "float32", (3, 256, 256), dims=("z", "y", "x"), units="K"),
        sluice.Array("wet", "uint8", fill=0),
    ],
    participants=3,
    consumers={"quick": 1, "slow": 1},
)


def answer(cluster: Cluster, *words: object) -> Any:
    return json.loads(cluster.sluice(*words, "--json").must().out)


def metrics_of(cluster: Nodes, node: int) -> str:
    scrape = HTTPConnection(cluster.address(node), 9100)
    scrape.request("GET", "/metrics")
    return scrape.getresponse().read().decode()


def put_steps(cluster: Cluster) -> None:
    """The rank of the step's number comes last. One group releases all, and the other step 0."""
    client = cluster.connect()
    writers = [client.writer(NAME, participant=rank) for rank in range(3)]
    level = np.ones((1, 256, 256), "f4")
    for step in range(3):
        for rank in (step + 1) % 3, (step + 2) % 3, step:
            writers[rank].put(step, {"temp": level}, LAYOUT, start=(rank, 0, 0))
        client.reader(NAME, "quick").release(step)
    client.reader(NAME, "slow").release(0)
    for writer in writers:
        writer.close()


def test_history_and_metrics_tell_of_each_step(lab: Lab, monkeypatch: Any) -> None:
    cluster = lab.nodes(3, "--metrics-port", 9100)
    cluster.start_all()
    monkeypatch.setenv("SLUICE_PACKING", "always")
    put_steps(cluster)
    steps = answer(cluster, "history", NAME)["steps"]
    assert [step["state"] for step in steps] == ["freed", "complete", "complete"]
    for number, step in enumerate(steps):
        assert step["step"] == step["slowest_rank"] == number
        assert step["slowest_host"]
        assert abs(step["declared_at"] - time.time()) < 3600
        assert step["first_seal_s"] <= step["last_seal_s"] <= step["groups"][0]["released_s"]
        assert step["groups"][1]["state"] == ("unreleased" if number else "released")
        assert 2 * step["packed_bytes"] < step["raw_bytes"] == 3 * 4 * 256 * 256
    lines = cluster.sluice("history", NAME, "--last", 2).must().text.splitlines()
    assert [line.split()[0] for line in lines if line] == ["STEP", "1", "2", "Step"]

    label = r'stream="sea \"1\"\\x0a"'
    wanted = {
        f"sluice_step_fill_seconds_count{{{label}}} 3",
        f'sluice_step_longest_put_seconds_bucket{{{label},le="+Inf"}} 3',
        f'sluice_group_release_seconds_count{{{label},group="slow"}} 1',
        f'sluice_group_lag_steps{{{label},group="slow"}} 2',
        f'sluice_group_lag_steps{{{label},group="quick"}} 0',
    }

    def is_shown_by(node: int) -> bool:
        return wanted <= set(metrics_of(cluster, node).splitlines())

    assert eventually(lambda: any(map(is_shown_by, range(3))))


def test_no_two_streams_share_a_label(lab: Lab) -> None:
    cluster = lab.nodes(3, "--metrics-port", 9100)
    cluster.start_all()
    client = cluster.connect()
    layout = sluice.Declaration([sluice.Array("t", "float64")], consumers={"g": 1})
    labels = {"a\n": r"a\\x0a", r"a\x0a": r"a\\x5cx0a", r"a\b": r"a\\b"}
    for stream in labels:
        with client.writer(stream) as writer:
            writer.put(0, {"t": 1.0}, layout)
    lines = {f'sluice_group_lag_steps{{stream="{each}",group="g"}} 1' for each in labels.values()}

    def scrape_all() -> str:
        return "".join(metrics_of(cluster, node) for node in range(3))

    assert eventually(lambda: lines <= set(scrape_all().splitlines()))


def test_ls_shows_streams_and_arrays(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    assert answer(cluster, "ls") == {"streams": []}
    put_steps(cluster)
    (stream,) = answer(cluster, "ls")["streams"]
    fields = "name", "closed", "first_step", "last_step", "freed_steps"
    assert [stream[field] for field in fields] == [NAME, True, 1, 2, 1]
    listing = answer(cluster, "ls", NAME)
    assert listing["step"] == 2
    assert [(each["name"], each["dtype"], each["shape"]) for each in listing["arrays"]] == [
        ("temp", "float32", [3, 256, 256]),
        ("wet", "uint8", []),
    ]
    text = cluster.sluice("ls", NAME, "--step", 1).must().text
    assert r'sea "1"\x0a' in text
    assert "(z: 3, y: 256, x: 256)" in text
    assert "step 9 is not declared" in cluster.sluice("ls", NAME, "--step", 9).err
    for command in "ls", "history":
        refused = cluster.sluice(command, "typo")
        assert refused.code == 1
        assert "there is no stream 'typo'" in refused.err


def test_a_scrape_of_many_groups_stays_small_and_has_the_one_that_lags_most(lab: Lab) -> None:
    cluster = lab.nodes(3, "--metrics-port", 9100)
    cluster.start_all()
    client = cluster.connect()
    groups = {f"{group:060}": 1 for group in range(16)}
    layout = sluice.Declaration([sluice.Array("t", "float64")], consumers=groups)
    for stream, steps in [*((f"{number:0200}", 1) for number in range(150)), ("late", 2)]:
        with client.writer(stream) as writer:
            for step in range(steps):
                writer.put(step, {"t": 1.0}, layout)
    line = f'sluice_group_lag_steps{{stream="late",group="{0:060}"}} 2'
    assert eventually(lambda: line in metrics_of(cluster, 0).splitlines())
    assert len(metrics_of(cluster, 0)) < MIB
