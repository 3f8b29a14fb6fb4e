#!/usr/bin/env bash
# hosts.sh SLUICE [WORKLOAD [OPTION...]]: runs `sluice bench` on emulated hosts with capped links, as root.
# Nothing outlives it. bench/README.md has the settings and the figures.
set -euo pipefail
sluice=$1 workload=${2:-$(dirname "$0")/workloads/mesh-hosts.json}
: "${HOSTS:=2}" "${NODES:=32}" "${MEMORY:=192MiB}" "${MBIT:=5000}" "${MTU:=9000}" "${PACKETS_PER_S:=0}"
if ((PACKETS_PER_S && MBIT * 125000 / PACKETS_PER_S > 65535)); then
  echo "the kernel charges a packet 65,535 bytes at most: lower MBIT, or raise PACKETS_PER_S" >&2 && exit 2
fi
if (($$ != 1)); then exec unshare --net --mount --pid --ipc --fork --kill-child --mount-proc bash "$0" "$@"; fi
ulimit -n "$(ulimit -Hn)"
mount -t tmpfs none /dev/shm
mount -t tmpfs none /run
export SLUICE_CLUSTER=/run/cluster/cluster.json

# A host is named by the last byte of its address. Nodes come first.
mapfile -t all < <(seq $((NODES + HOSTS)))
hosts=("${all[@]:NODES}")
mac() { printf '02:00:00:00:00:%02x' "$1"; }
on() { nsenter "--net=/run/netns/h$1" "${@:2}"; }
# A packet costs its link at least `mpu` bytes.
cap=(root tbf rate "${MBIT}mbit" burst 256kb mpu $((PACKETS_PER_S ? MBIT * 125000 / PACKETS_PER_S : 0)))
# All namespaces share the kernel's room for learnt neighbours, so these are fixed.
for host in "${all[@]}"; do echo "neigh add 198.18.0.$host lladdr $(mac "$host") dev wire"; done >/run/neighbours
ip link add switch up type bridge
for host in "${all[@]}"; do
  ip netns add "h$host"
  ip link add "p$host" mtu "$MTU" master switch up type veth peer wire address "$(mac "$host")" mtu "$MTU" netns "h$host"
  printf '%s\n' 'link set lo up' "address add 198.18.0.$host/24 dev wire" 'link set wire up' |
    cat - /run/neighbours | on "$host" ip -batch -
  on "$host" tc qdisc add dev wire "${cap[@]}" limit 16mb
  tc qdisc add dev "p$host" "${cap[@]}" limit 2mb
done

mapfile -t addresses < <(seq -f '198.18.0.%g:7000' "$NODES")
"$sluice" init --dir /run/cluster "${addresses[@]}" >/dev/null
for ((node = 0; node < NODES; node++)); do
  on $((node + 1)) "$sluice" node --id $node --host "n$node" --state-dir "/run/node$node" --memory "$MEMORY" --threads 2 &>>/run/log &
done
on "${hosts[0]}" "$sluice" wait >/dev/null || { tail /run/log && exit 1; }

runs=()
for index in "${!hosts[@]}"; do
  on "${hosts[index]}" "$sluice" bench "$workload" --json --watch 0 --cluster "$SLUICE_CLUSTER" --hosts "$HOSTS" \
    --host-index "$index" --coordinator "198.18.0.${hosts[0]}:7300" "${@:3}" >"/run/report$index" &
  runs+=($!)
done
for run in "${runs[@]}"; do wait "$run"; done

packets=$(for host in "${hosts[@]}"; do grep " p$host:" /proc/net/dev; done | awk '{sum += $3 + $11} END {print sum}')
resent=$(for host in "${all[@]}"; do on "$host" grep '^Tcp: [0-9]' /proc/net/snmp; done | awk '{sum += $13} END {print sum}')
python3 - "$packets" "$resent" $((HOSTS * MBIT * 125)) <<'END'
import json, statistics, sys

packets, resent, bytes_per_ms = map(int, sys.argv[1:])
report = json.load(open("/run/report0"))
steps, times = report["steps_completed"], report["per_step"]
gets = [end - start for start, end in zip(times["opened_ms"], times["released_ms"])]
print(json.dumps({
    "verified": report["verified"],
    "stall_ms": round(report["stall_ms"]["p50"]),
    "get_ms": round(statistics.median(gets[2:])),
    "worst_get_ms": round(max(gets[2:])),
    "first_get_ms": round(gets[0]),
    "link_ms": round(report["read_bytes"] / (steps - 2) / bytes_per_ms),
    "packets": packets // steps,
    "resent": resent // steps,
}))
END
