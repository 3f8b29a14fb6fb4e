#!/bin/bash
# 32 producers hand 300 variables of 160 bytes each to 8 consumers, through each system in turn and
# with each setting that may suit it. It prints the steps a second: the median, and the range.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
rounds=${1:-3} steps=${2:-300}
apart=CHUNK=160 packed=CHUNK=48000
ways=("sluice $apart NODES=3" "sluice $apart NODES=16" "sluice $packed NODES=3")
for chunk in $apart $packed; do
  ways+=("sst $chunk" "valkey-replica $chunk SHARDS=2" "valkey-replica $chunk SHARDS=8")
done

for _ in $(seq "$rounds"); do
  for way in "${ways[@]}"; do
    read -ra words <<<"$way"
    echo "$way $(env "${words[@]:1}" "$here/run.sh" "${words[0]}" 32 8 48000 "$steps" 0 | tail -1)"
  done
done | python3 -c '
import collections, json, statistics, sys
runs = collections.defaultdict(list)
for line in sys.stdin:
    way, brace, report = line.partition(" {")
    runs[way].append(json.loads(brace + report)["steps_per_s"])
for way, rates in runs.items():
    print(f"{way:40} {statistics.median(rates):7.1f}  ({min(rates):.0f} to {max(rates):.0f})")'
