#!/usr/bin/env bash
# Median and p99 stalls in ms on 24 nodes, for three stripes. As root, from a built checkout.
set -uo pipefail
export PATH=$PWD/build/bin:$PATH
brief='import json, sys
for name, ms in json.load(sys.stdin).items():
    print(name.replace(" KiB, ", "K/").replace(" to a client", ""), *[f"{ms[k]:.2f}" for k in ms if k in ("p50", "median", "p99")], end="; ")'
only='import json, sys; print(json.dumps({sys.argv[1]: json.load(sys.stdin)["stall_ms"]}))'
for stripes in "" "--data-fragments 16 --parity 2" "--data-fragments 16 --parity 2 --min-fragment 32KiB"; do
  read -ra options <<<"$stripes"
  printf '\n[%s] ' "$stripes"
  python3 bench/faults.py --hosts 24 "${options[@]}" --calm 16 64 256 1024 | python3 -c "$brief"
  folder=$(mktemp -d)
  sluice up --dir "$folder" --nodes 24 --memory 256MiB "${options[@]}" >/dev/null
  for workload in lockstep tiny; do
    sluice bench "bench/workloads/$workload.json" --json --cluster "$folder/cluster.json" |
      python3 -c "$only" "$workload" | python3 -c "$brief"
  done
  sluice down --dir "$folder" --discard >/dev/null
done
