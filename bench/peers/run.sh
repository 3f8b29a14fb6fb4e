#!/bin/bash
# Runs the step hand-off once through a peer, and prints one line of JSON. See README.md.
set -euo pipefail
if [ $# != 6 ]; then
  echo "usage: $0 valkey|valkey-replica|sst|bp5|sluice PRODUCERS CONSUMERS SLICE_BYTES STEPS COMPUTE_MS" >&2
  exit 2
fi
peer=$1 producers=$2 consumers=$3 slice_bytes=$4
here=$(cd "$(dirname "$0")" && pwd)
prefix=${PEERS_PREFIX:-$HOME/.cache/peers/env}
build=${PEERS_BUILD:-$HOME/.cache/peers/build}
sluice=$(realpath -m "${SLUICE_BUILD:-$here/../../build}")
if [ ! -x "$prefix/bin/valkey-server" ]; then
  echo "the peers are not installed in $prefix: see $here/README.md" >&2
  exit 1
fi

# SST listens on every address whatever it is told, so each run gets a network namespace that holds
# nothing but loopback.
if [ -z "${PEERS_ISOLATED:-}" ]; then
  flags=(--net)
  [ "$(id -u)" = 0 ] || flags+=(--map-root-user)
  PEERS_ISOLATED=1 exec unshare "${flags[@]}" bash "$0" "$@"
fi
ip link set lo up

# compile DRIVER FLAG...
compile() {
  local program=$build/$1 sources=("$here/$1.cpp" "$here/handoff.cpp" "$here/hosts.cpp")
  shift
  if [ -e "$program" ] && [ -z "$(find "${sources[@]}" "$here/handoff.h" -newer "$program")" ]; then
    return
  fi
  "${compiler:-$prefix/bin/$(uname -m)-conda-linux-gnu-g++}" -std=c++20 -O3 -march=native -Wall \
    -isystem "$prefix/include" "${sources[@]}" -o "$program" \
    -L"$prefix/lib" -Wl,-rpath,"$prefix/lib" -pthread "$@"
}

# serve PORT OPTION...
serve() {
  local port=$1 jemalloc=thp:always,oversize_threshold:0
  shift
  JE_MALLOC_CONF=$jemalloc MALLOC_CONF=$jemalloc "$prefix/bin/valkey-server" \
    --bind 127.0.0.1 --port "$port" --save '' --appendonly no --dbfilename "$port.rdb" \
    --disable-thp no --io-threads "${IO_THREADS:-1}" --client-output-buffer-limit 'replica 0 0 0' \
    --repl-diskless-sync-delay 0 --repl-diskless-load swapdb "$@" >"$port.log" &
  servers+=($!)
}

# await PORT TEXT: until the server's replication status holds TEXT.
await() {
  for _ in $(seq 200); do
    [[ $("$prefix/bin/valkey-cli" -h 127.0.0.1 -p "$1" info replication 2>&1) == *$2* ]] && return
    sleep 0.05
  done
  cat "$1.log" >&2
  exit 1
}

run_valkey() {
  compile valkey_driver -lhiredis
  export CHUNK=${CHUNK:-1048576}
  local port ports replica_offset=500
  ports=$(seq 7100 $((7099 + ${SHARDS:-8})))
  for port in $ports; do serve "$port"; done
  for port in $ports; do await "$port" role:master; done
  if [ "$peer" = valkey-replica ]; then
    for port in $ports; do serve $((port + replica_offset)) --replicaof 127.0.0.1 "$port"; done
    for port in $ports; do
      await "$port" state=online
      await $((port + replica_offset)) master_link_status:up
    done
  fi
  SERVERS=$(for port in $ports; do echo "127.0.0.1:$port"; done) SERVER_PIDS=${servers[*]} \
    "${limit[@]}" "$build/valkey_driver" "$@"
}

run_adios() {
  compile adios_driver -DADIOS2_USE_MPI -ladios2_cxx_mpi -ladios2_cxx -lmpi
  local params chunk=$slice_bytes lock=0
  if [ "$peer" = bp5 ]; then
    params=AggregationType=EveryoneWrites,NumAggregators=$((producers < 32 ? producers : 32))
  else
    params=DataTransport=WAN,MarshalMethod=BP5,QueueLimit=2,QueueFullPolicy=Block,NetworkInterface=lo
    chunk=2097152
    if ((slice_bytes < 65536)); then lock=1 params+=,ControlModule=epoll; fi
  fi
  export CHUNK=${CHUNK:-$chunk} LOCK=${LOCK:-$lock} SERVER_PIDS=
  export ADIOS_PARAMS=StatsLevel=0,$params${PARAMS:+,$PARAMS}
  # Without ATOM_SERVER_HOST, ADIOS2 looks up a public host as it starts.
  export ADIOS2_IP=127.0.0.1 ADIOS2_INTERFACE=lo ATOM_SERVER_HOST=127.0.0.1
  # There are more ranks than cores, so a rank that waits in MPI must give up its core.
  local nap_ns=${NAP_NS:-$((slice_bytes > 4194304 ? 100000 : 0))} waiting=(--mca mpi_yield_when_idle 1)
  if ((nap_ns > 0)); then
    waiting+=(--mca threads_pthreads_yield_strategy nanosleep
      --mca threads_pthreads_nanosleep_time "$nap_ns")
  fi
  PATH=$prefix/bin:$PATH "${limit[@]}" mpirun --allow-run-as-root -n $((producers + consumers)) \
    --host 127.0.0.1 --map-by :oversubscribe --bind-to none --prtemca prte_if_include lo \
    --mca pml ob1 --mca osc ^ucx --mca btl tcp,self --mca btl_tcp_if_include lo "${waiting[@]}" \
    "$build/adios_driver" "$@" </dev/null
}

run_sluice() {
  compiler=c++ compile sluice_driver -I"$here/../../include" -L"$sluice/lib" -Wl,-rpath,"$sluice/lib" -lsluice
  export CHUNK=${CHUNK:-$slice_bytes} SERVER_PIDS='' SLUICE_CLUSTER=$scratch/cluster
  "$sluice/bin/sluice" up --dir cluster --nodes="${NODES:-9}" --memory=512MiB --flash=0 >&2
  "${limit[@]}" "$build/sluice_driver" "$@"
}

clean_up() {
  if [ -d "$scratch/cluster" ]; then "$sluice/bin/sluice" down --dir "$scratch/cluster" --discard >&2; fi
  if ((${#servers[@]} > 0)); then
    kill -KILL "${servers[@]}" || true
    wait "${servers[@]}" || true
  fi
  rm -rf "$scratch"
} 2>/dev/null

servers=()
mkdir -p "$build"
scratch=$(mktemp -d "$build/run.XXXXXX")
trap clean_up EXIT
cd "$scratch"
limit=(timeout "${LIMIT_S:-300}")
# Keeps freed memory in the process and backs it with huge pages: fresh page faults are costly.
export GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=17179869184

case $peer in
  valkey | valkey-replica) run_valkey "$@" ;;
  sst | bp5) run_adios "$@" ;;
  sluice) run_sluice "$@" ;;
  *)
    echo "unknown peer: $peer" >&2
    exit 2
    ;;
esac
