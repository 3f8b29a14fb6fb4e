#!/usr/bin/env bash
# netcdf_link.sh FIELD.npy...: runs netcdf_output.py on an emulated host with a capped link, as root.
# It needs `sluice` on the PATH. Nothing outlives it.
set -euo pipefail
: "${NODES:=8}" "${MBIT:=1000}" "${PYTHON:=python3}"
if (($$ != 1)); then exec unshare --net --mount --pid --ipc --fork --kill-child --mount-proc bash "$0" "$@"; fi
mount -t tmpfs none /dev/shm
mount -t tmpfs none /run
export SLUICE_CLUSTER=/run/cluster/cluster.json SINK=198.18.0.1

on_model() { nsenter --net=/run/netns/model "$@"; }
ip netns add model
ip link set lo up
ip link add wire mtu 9000 up type veth peer wire mtu 9000 netns model
ip address add "$SINK/24" dev wire
printf '%s\n' 'link set lo up' 'address add 198.18.0.2/24 dev wire' 'link set wire up' | on_model ip -batch -
on_model tc qdisc add dev wire root tbf rate "${MBIT}mbit" burst 256kb limit 16mb

mapfile -t addresses < <(seq -f "$SINK:%g" 7000 $((7000 + NODES - 1)))
sluice init --dir /run/cluster "${addresses[@]}" >/dev/null
for ((node = 0; node < NODES; node++)); do
  sluice node --id $node --host "n$node" --state-dir "/run/node$node" --memory 256MiB --threads 2 &>>/run/log &
done
"$PYTHON" - <<'END' &
import socket

server = socket.create_server(("198.18.0.1", 7100))
while True:
    with server.accept()[0] as model, model.makefile("rb") as stream:
        record = bytearray(int.from_bytes(stream.read(8), "little"))
        while stream.readinto(record):
            model.send(b".")
END
sluice wait >/dev/null || { tail /run/log && exit 1; }
for field in "$@"; do
  basename "$field"
  on_model "$PYTHON" "$(dirname "$0")/netcdf_output.py" "$field"
done
