"""What the loss of hosts or of a rack costs a model at peak traffic, with a backlog.

Run it as root, with `sluice` on the PATH. Each host is a network namespace with a capped link.
Options that it does not know go to `sluice init`.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

RACKS, RANKS, TILE_BYTES, BACKLOG = 4, 8, 2 << 20, 16
STEP_BYTES = RANKS * TILE_BYTES
MODEL = 200  # Its host.
APART = "unshare --net --mount --pid --fork --mount-proc --kill-child"


def workload(steps: int = 300, tile_bytes: int = TILE_BYTES) -> dict[str, Any]:
    return {
        "name": "faults",
        "steps": steps,
        "values": "noise",
        "cluster": {"nodes": 3, "memory": "128MiB"},
        "arrays": [{"name": "f", "dtype": "int64", "shape": [RANKS, tile_bytes // 8]}],
        "producers": {"grid": [RANKS, 1]},
        "consumers": [{"name": "g", "grid": [1, 1]}],
    }


def sh(script: str) -> str:
    return subprocess.run(
        ["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def address(host: int) -> str:
    return f"198.18.1.{host + 1}"


def add_host(host: int, gbit: int, queue_mib: int = 4) -> None:
    cap = f"root tbf rate {gbit}gbit burst 256kb limit {queue_mib}mb"
    sh(f"""ip netns add h{host}
        ip link add v{host} mtu 9000 type veth peer name eth0 mtu 9000 netns h{host}
        ip addr add 198.18.0.1/32 dev v{host}; ip link set v{host} up
        tc qdisc add dev v{host} {cap}; ip route add {address(host)} dev v{host}
        ip netns exec h{host} sh -ec 'ip link set lo up; ip link set eth0 up
        ip addr add {address(host)}/32 dev eth0; ip route add 198.18.0.1 dev eth0
        ip route add default via 198.18.0.1; tc qdisc add dev eth0 {cap}'""")


def start_node(host: int, hosts: int) -> subprocess.Popen[bytes]:
    words = f"""ip netns exec h{host} sluice node --id {host} --host h{host} --threads 1
        --interface {address(host)} --state-dir {host} --memory-dir /dev/shm/{host}
        --memory {2304 // hosts}MiB --log-to-file"""
    return subprocess.Popen(words.split())


def cut_off(hosts: list[int]) -> None:
    listed = ", ".join(map(address, hosts))
    sh("nft add table ip site")
    for hook in ("forward", "input"):
        sh(f"""nft 'add chain ip site at_{hook} {{ type filter hook {hook} priority 0; }}
            add rule ip site at_{hook} ip saddr {{ {listed} }} drop
            add rule ip site at_{hook} ip daddr {{ {listed} }} drop'""")


def status() -> Any:
    return json.loads(sh("sluice status --json"))


def calm_stalls(bench: str, sizes_kib: list[int]) -> dict[str, Any]:
    stalls = {}
    for kib in sizes_kib:
        Path("workload.json").write_text(json.dumps(workload(min(300, 32768 // kib), kib << 10)))
        for ranks in (1, RANKS):
            report = json.loads(
                sh(f"{bench} --ranks-per-process {ranks} --ranks-per-client {ranks}")
            )
            stalls[f"{kib} KiB, {ranks} to a client"] = report["stall_ms"]
    return stalls


def go_on_without(gone: list[int]) -> dict[str, float]:
    consented = time.monotonic()
    sh(f"sluice recover --accept-loss --gone {','.join(map(str, gone))}")
    sh("sluice declare next 0 --bytes 1 --participants 1 --consumers 1")
    sh("printf x | sluice put next 0 - --participant 0 --offset 0")
    return {"consent_to_put_s": round(time.monotonic() - consented, 2)}


def trial(options: argparse.Namespace, stripes: list[str]) -> None:
    hosts = range(options.hosts)
    rack_of = [host * RACKS // len(hosts) for host in hosts]
    sh("""mount -t tmpfs none /dev/shm; mount -t tmpfs none /run; ip link set lo up
        ip addr add 198.18.0.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward""")
    for host in (*hosts, MODEL):
        add_host(host, 2 if host == MODEL else 1)
    listed = " ".join(f"{address(host)}:7000 rack=r{rack_of[host]}" for host in hosts)
    sh(f"sluice init {' '.join(stripes)} {listed}")
    nodes = [start_node(host, len(hosts)) for host in hosts]
    bench = f"ip netns exec h{MODEL} sluice bench workload.json --json --cluster cluster.json"
    if options.calm:
        sh("sluice wait")
        print(json.dumps(calm_stalls(bench, options.calm)))
        return
    sh(f"sluice wait; head -c {STEP_BYTES} /dev/urandom >step")
    for step in range(BACKLOG):
        sh(f"sluice declare held {step} --bytes {STEP_BYTES} --participants 1 --consumers 1")
        sh(f"sluice put held {step} step --participant 0 --offset 0")

    Path("workload.json").write_text(json.dumps(workload()))
    model = subprocess.Popen(bench.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(5)
    leader = next(node["id"] for node in status()["nodes"] if node["leader"])
    voters = [node["id"] for node in status()["nodes"] if node["voter"] and node["id"] != leader]
    in_rack = [host for host in hosts if rack_of[host] == rack_of[leader]]
    losses = {
        "host": [leader],
        "two": in_rack[:2],
        "rack": in_rack,
        "voters": [leader, *voters[:2]],
    }
    victims = losses[options.lose]
    cut_off(victims)
    for host in victims:
        nodes[host].kill()
    asked = time.monotonic()
    status()
    figures: dict[str, Any] = {"status_s": round(time.monotonic() - asked, 2)}
    if options.lose == "voters":
        print(json.dumps(figures | go_on_without(victims)))
        return
    if options.lose == "host" and not options.back_after:
        while not status()["protected"]:
            time.sleep(0.1)
        figures["protected_s"] = round(time.monotonic() - asked, 1)
    if options.back_after:
        time.sleep(options.back_after)
        sh("nft delete table ip site")
        for host in victims:
            shutil.rmtree(f"/dev/shm/{host}")
            nodes[host] = start_node(host, len(hosts))

    report = json.loads(model.communicate()[0])
    figures |= {key: report[key] for key in ("stall_ms", "verified")}
    figures |= {key: status()[key] for key in ("protected", "rack_protected")}
    get = "sluice get held {} --consumer 0 --wait 2s -o - | cmp -s - step || echo lost"
    figures["lost"] = sum("lost" in sh(get.format(step)) for step in range(BACKLOG))
    print(json.dumps(figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--hosts", type=int, default=12)
    parser.add_argument("--lose", choices=("host", "two", "rack", "voters"), default="rack")
    parser.add_argument("--back-after", type=float, help="seconds [default: never]")
    parser.add_argument(
        "--calm", type=int, nargs="+", metavar="KIB", help="no fault: time puts of these sizes"
    )
    options, stripes = parser.parse_known_args()
    if os.getpid() == 1:
        trial(options, stripes)
        return
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:  # Nothing outlives the namespaces.
        command = [*APART.split(), sys.executable, str(Path(__file__).resolve()), *sys.argv[1:]]
        names = {"SLUICE_CLUSTER": f"{folder}/cluster.json", "SLUICE_RUN": "faults"}
        subprocess.run(command, cwd=folder, env=os.environ | names, check=True)


if __name__ == "__main__":
    main()
