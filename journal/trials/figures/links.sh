#!/usr/bin/env bash
# Runs bare_step and `sluice bench` by turns, over emulated hosts with capped links. It needs root, veth, bridge and tbf.
# Everything is in new network, mount and PID namespaces, so nothing outlives it, however it ends.
#
#   HOSTS=4 NODES=10 RATE=5gbit MTU=9000 BIN=build/bin links.sh [WORKLOAD.json]
set -euo pipefail
: "${HOSTS:=4}" "${NODES:=10}" "${RATE:=1gbit}" "${NODE_RATE:=$RATE}" "${MTU:=9000}" "${ROUNDS:=3}" "${STEPS:=3}"
: "${RANKS:=16}" "${RANK_KIB:=4096}" "${COMPUTE_MS:=900}"  # Of each host, without a workload. Reading must end within COMPUTE_MS.
: "${QUEUE:=2mb}"       # Of each switch port.
: "${OFFLOAD:=1}"       # 1: up to 64 KiB crosses as one packet, as with TSO and GRO. 0: each packet of MTU does.
: "${RAILS:=1}"         # Links of every host, each in a subnet of its own.
: "${BESIDE:=}"         # A command for the first rank host, which gets SIGTERM at the end.
: "${MEMORY:=256MiB}" "${BIN:=build/bin}" "${BARE:=0}" "${VALUES:=noise}"
if [[ ! ${IN_OWN_NAMESPACES:-} ]]; then IN_OWN_NAMESPACES=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"; fi

mount -t tmpfs none /dev/shm
work=/dev/shm/work && mkdir $work
declare -A holder
started=()
trap 'kill "${started[@]}" "${holder[@]}" 2>/dev/null; wait' EXIT
start() { nsenter --net="/proc/${holder[$1]}/ns/net" setsid "${@:2}" >/dev/null 2>>$work/errors-of-servers & started+=($!); }
on() { nsenter --net="/proc/${holder[$1]}/ns/net" "${@:2}"; }
for ((r = 0; r < RAILS; r++)); do ip link add "switch$r" up type bridge; done
add_host() { # name, last byte of its addresses, rate
  unshare --net sleep infinity &
  holder[$1]=$!
  until [[ $(readlink /proc/$!/ns/net) != "$(readlink /proc/self/ns/net)" ]]; do sleep 0.01; done
  on "$1" ip link set lo up
  for ((r = 0; r < RAILS; r++)); do
    ip link add "$1r$r" mtu "$MTU" type veth peer "eth$r" mtu "$MTU" netns "${holder[$1]}"
    ip link set "$1r$r" master "switch$r" up
    on "$1" ip address add "198.18.$r.$2/24" dev "eth$r"
    ((OFFLOAD)) || on "$1" ip link set "eth$r" gso_max_segs 1
    on "$1" ip link set "eth$r" up
    [[ $3 == none ]] && continue
    on "$1" tc qdisc add dev "eth$r" root tbf rate "$3" burst 256kb limit 16mb
    tc qdisc add dev "$1r$r" root tbf rate "$3" burst 256kb limit "$QUEUE"
  done
}
for ((i = 0; i < NODES; i++)); do add_host "n$i" $((i + 1)) "$NODE_RATE"; done
for ((i = 0; i < HOSTS; i++)); do add_host "h$i" $((i + 128)) "$RATE"; done

workload=${1:-$work/workload.json}
(($#)) || cat >"$workload" <<END
{"name": "links", "steps": 5, "cluster": {"nodes": $NODES, "memory": "$MEMORY"},
 "arrays": [{"name": "field", "dtype": "float32", "shape": [$((HOSTS * RANKS * RANK_KIB * 256))]}],
 "producers": {"grid": [$((HOSTS * RANKS))], "compute_ms": $COMPUTE_MS},
 "consumers": [{"name": "analysis", "grid": [$((HOSTS * (RANKS < 4 ? RANKS : 4)))]}]}
END
addresses=()
for ((i = 0; i < NODES; i++)); do addresses+=("198.18.0.$((i + 1)):$((7000 + i))"); done
"$BIN/sluice" init --dir $work/conf "${addresses[@]}" >/dev/null
for i in "${!addresses[@]}"; do
  host=n$i
  start "$host" "$BIN/sluice" node --cluster $work/conf/cluster.json --id "$i" --host "$host" --state-dir "$work/node$i" \
    --memory "$MEMORY" --threads 2 --interface "$(seq -s, -f eth%g 0 $((RAILS - 1)))"
done
for ((i = 0; i < NODES * BARE; i++)); do start "n$i" "$BIN/bare_step" serve; done # Each takes 1 GiB, as does each host's load.
on h0 "$BIN/sluice" wait --cluster $work/conf/cluster.json >/dev/null

on_all() {
  local pids=()
  for ((i = 0; i < HOSTS; i++)); do
    on "h$i" "$@" --hosts "$HOSTS" --host-index $i >"$work/out$i" 2>"$work/errors$i" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || { cat $work/errors* >&2 && exit 1; }; done
  cat $work/out0
}
drops() { tc -s qdisc | awk '/dropped/ {n += $7} END {print n + 0}'; }
[[ $BESIDE ]] && { nsenter --net="/proc/${holder[h0]}/ns/net" "$BESIDE" & beside=$!; }
for ((round = 0; round < ROUNDS; round++)); do
  bare='{"slowest_host_ms": [NaN]}'
  ((BARE)) && bare=$(on_all "$BIN/bare_step" load "put,$RANKS,$((NODES < 11 ? NODES : 11)),256,1,4,ready" --steps "$STEPS" \
    --nodes "$(seq -s, -f 198.18.0.%g "$NODES")" --coordinator 198.18.0.128 --workload "$workload" \
    --data-fragments $((NODES > 10 ? 8 : NODES - 2)))
  before=$(drops)
  sluice=$(on_all "$BIN/sluice" bench "$workload" --json --steps $((STEPS + 2)) --cluster $work/conf/cluster.json \
    --coordinator 198.18.0.128:7300 --values "$VALUES")
  python3 - "$bare" "$sluice" <<END
import json, statistics, sys
bare, run = json.loads(sys.argv[1])["slowest_host_ms"], json.loads(sys.argv[2])
stalls = [round(ms) for ms in run["per_step"]["stall_ms"]]
floor = f"bare {statistics.median(bare):.0f}, " if $BARE else ""
print(f"{floor}first {stalls[0]}, median {statistics.median(stalls[2:]):.0f}, p99 {run['stall_ms']['p99']:.0f}, worst {max(stalls[1:])},",
      f"drops $(($(drops) - before))", "" if run["verified"] else "NOT VERIFIED")
END
done
[[ ! $BESIDE ]] || { kill "$beside" && wait "$beside"; }
