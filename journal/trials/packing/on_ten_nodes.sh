#!/bin/bash
# on_ten_nodes.sh BUILD COMMAND...: runs it beside ten nodes of that build, on a loopback of their own. As root.
(($$ == 1)) || exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
ip link set lo up; mount -t tmpfs none /dev/shm
export SLUICE_CLUSTER=/dev/shm/conf/cluster.json PYTHONPATH=$1/python
$1/bin/sluice init --dir /dev/shm/conf $(seq -f 127.0.0.1:%g 7000 7009) >/dev/null
for i in {0..9}; do $1/bin/sluice node --id $i --host h$i --state-dir /dev/shm/n$i --memory 400MiB --threads 2 &>/dev/null & done
$1/bin/sluice wait >/dev/null && "${@:2}"
