#!/bin/bash
# Times an export and an import of one step by 1, 2, 4 and 8 parts. See ../export.md.
#   unshare --net --mount shared_export.sh SLUICE FOLDER MIB RATE
# Each part has a network namespace, whose link to the nodes is capped at RATE each way.
set -eu
sluice=$1 folder=$2 mib=$3 rate=$4
work=$(mktemp -d)
mkdir -p /run/netns && mount -t tmpfs none /run/netns
ip link set lo up && ip addr add 10.9.255.1/32 dev lo
for i in {0..7}; do
  ip netns add "h$i" && ip link add "v$i" mtu 9000 type veth peer name eth mtu 9000 netns "h$i"
  ip addr add "10.9.$i.1/24" dev "v$i" && ip link set "v$i" up
  ip -n "h$i" addr add "10.9.$i.2/24" dev eth && ip -n "h$i" link set eth up
  ip -n "h$i" route add default via "10.9.$i.1"
  tc qdisc add dev "v$i" root tbf rate "$rate" burst 1mb latency 50ms
  tc -n "h$i" qdisc add dev eth root tbf rate "$rate" burst 1mb latency 50ms
done
start() {
  for i in {0..4}; do
    "$sluice" node --dir "$work/$1" --nodes 5 --id "$i" --host "n$i" --interface 10.9.255.1 \
      --memory $((mib / 2 + 128))MiB --flash 0 --discard-on-exit 2>/dev/null &
  done
  "$sluice" wait --dir "$work/$1"
}
stop() { "$sluice" down --dir "$work/$1" --discard; }
trap 'stop from; stop to; rm -rf "$work" "$folder"' EXIT
parts() {
  local count=$1 pids=() began=$EPOCHREALTIME
  shift
  for ((i = 0; i < count; i++)); do
    ip netns exec "h$i" "$sluice" "$@" --part "$i/$count" >/dev/null &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
  awk "BEGIN { printf \"$1 %.2f s  \", $EPOCHREALTIME - $began }"
}
start from && start to
head -c "${mib}M" /dev/urandom >"$work/data"
"$sluice" declare s 0 --bytes "${mib}MiB" --participants 1 --consumers 1 --cluster "$work/from"
"$sluice" put s 0 --participant 0 --offset 0 "$work/data" --cluster "$work/from"
for count in 1 2 4 8 1 2 4 8 1 2 4 8; do
  rm -rf "$folder"
  printf '%s parts: ' "$count"
  parts "$count" export --to "$folder" --cluster "$work/from"
  parts "$count" import --from "$folder" --cluster "$work/to"
  "$sluice" get s 0 --observe -o - --cluster "$work/to" | cmp - "$work/data" && echo verified
  "$sluice" rewind s 0 --cluster "$work/to"
done
