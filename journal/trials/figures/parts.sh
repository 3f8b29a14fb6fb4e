#!/usr/bin/env bash
# parts.sh PART...: the measurements of journal/figures-of-0.4.0.md. As root, from a built checkout.
# FIELDS is a folder of .npy files of 50 levels, and PEERS the environment that peers.py needs.
set -u
here=$(dirname "$0")
lab() { timeout -s KILL "${LIMIT:-200}" tests/bugs/run.sh "$@" -s --show-capture=no 2>&1 | grep -E '^(= |\{"trial|E  )|^[0-9]+ (passed|failed)' | cut -c 1-300; }
full() { for case; do echo "$case" && lab "tests/bugs/full/measure_full_nodes.py::test_$case"; done; }

sizes() { full start restart_and_repair; }
returns() { full 'return[10-85-128]' 'return[32-85-128]' 'return[32-85-768]'; }
planning() { full 'planning[10-512-0]' 'planning[10-3800-0]'; }
flash() { LIMIT=300 full 'planning[4-2048-14]'; }
blade() { full blade; }
ensemble() { OPTIONS="--steps 3" lab tests/bugs/full/measure_ensemble.py; }

links() { echo "$*" && env "$@" timeout 100 "$here/links.sh" 2>&1 | tail -n 4 | cut -c 1-200; }
cards() { for rate in 1gbit 5gbit; do for rails in 1 4; do links RATE=$rate RAILS=$rails COMPUTE_MS=700; done; done; }
small() { for shape in "RANKS=64 RANK_KIB=80" "RANKS=4 RANK_KIB=1280"; do links $shape STEPS=20 COMPUTE_MS=100; done; }
hosts() { links HOSTS=120 NODES=4 RANKS=1 RATE=5gbit MEMORY=1GiB STEPS=8 COMPUTE_MS=700; }
beside() { for _ in 1 2 3; do links HOSTS=1 RANKS=256 RANK_KIB=2048 RATE=2gbit ROUNDS=1 STEPS=1 COMPUTE_MS=2500 BESIDE="$here/small_puts.py"; done; }
uncapped() { for values in noise land; do links HOSTS=1 RANKS=128 RATE=none BARE=1 STEPS=7 COMPUTE_MS=200 VALUES=$values; done; }
tails() {
  for shape in "RANKS=4 RANK_KIB=131072" "RANKS=128 RANK_KIB=4096"; do
    for values in land sea noise; do links HOSTS=1 $shape RATE=25gbit ROUNDS=1 STEPS=100 COMPUTE_MS=200 VALUES=$values; done
  done
}
fields() { /usr/bin/python3 "$here/../packing/links.py" "$FIELDS" auto,{land,sea}",16,12500mbit"{,\,type=f64} auto,{land,sea,noise},4,25gbit; }
peers() {
  SLUICE_RUN=model timeout 100 /usr/bin/python3 "$here/peers.py" "$FIELDS" sluice,{noise,land,sea} sluice,land,buffer=0.55 sluice,sea,buffer=0.75
  for peer in valkey sst; do
    timeout 100 "$PEERS/bin/python" "$here/peers.py" "$FIELDS" $peer,land $peer,{land,sea},codec={lz4,zstd} $peer,land,codec=lz4,shuffle=2
  done
} 2>&1
archive() { PATH=$PWD/build/bin:$PATH PYTHONPATH=build/python timeout 200 /usr/bin/python3 bench/archive_rate.py "$FIELDS/gulf_t_f32.npy" "$@"; }

timed() { # WORKLOAD OPTION...: steps a second, GB/s, and the first, median and worst stalls. MORE names other fields.
  timeout 250 build/bin/sluice bench "bench/workloads/$1.json" --json "${@:2}" 2>/dev/null | python3 -c '
import json, sys
run = json.load(sys.stdin)
figures = run["steps_per_s"], run["gb_per_s"], run["per_step"]["stall_ms"][0], run["stall_ms"]["p50"], run["stall_ms"]["max"]
print(sys.argv[1], *(f"{figure:.4g}" for figure in figures), *(run[key] for key in sys.argv[2:]), "" if run["verified"] else "NOT VERIFIED")
' "$*" ${MORE:-} 2>&1 | tail -n 1
}
chief() { for name in bulk many tiny lockstep ocean tidewater-one-machine; do timed $name "$@"; done; }
awkward() { for name in one-huge-rank small-arrays thin-section transposed scattered hot-region mesh; do timed $name "$@"; done; }
pressure() {
  MORE=events timed late-producer
  MORE="spilled_bytes flash_read_bytes" timed lagging-analysis
  MORE="peak_live_bytes node_peak_rss_bytes" timed fill-to-refusal
}
slow_flash() { MORE="seconds stall_share refusals" timed slow-flash; }

for part; do $part; done
