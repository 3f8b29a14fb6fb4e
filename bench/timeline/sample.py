"""Prints this machine's counters as CSV, ten times a second, until it is stopped."""

import argparse
import time
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def counters(interface: str, tunnel: int | None) -> dict[str, int]:
    card = next(row for row in rows("/proc/net/dev") if row[0] == interface)
    tcp_names, tcp = (row for row in rows("/proc/net/snmp") if row[0] == "Tcp")
    own = rows(f"/proc/{tunnel}/stat")[0][13:15] if tunnel else []
    return {
        "ns": time.time_ns(),
        **dict(zip(CPU_STATES, map(int, rows("/proc/stat")[0][1:]), strict=False)),
        "tunnel": sum(map(int, own)),
        "bytes": int(card[1]) + int(card[9]),
        "packets": int(card[2]) + int(card[10]),
        "resent": int(tcp[tcp_names.index("RetransSegs")]),
        "disk_ms": max(int(row[12]) for row in rows("/proc/diskstats")),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", help="the network card that Sluice uses")
    parser.add_argument("--tunnel", type=int, help="the process that carries a virtual network")
    arguments = parser.parse_args()
    print(*counters(arguments.interface, arguments.tunnel), sep=",")
    while True:
        print(*counters(arguments.interface, arguments.tunnel).values(), sep=",", flush=True)
        time.sleep(0.1)


if __name__ == "__main__":
    main()
