#!/usr/bin/env bash
# Tests the simulator: plants each bug here in a copy of the last commit, and requires that some
# seed fails with it and passes without it.
# Usage: tests/sim/planted/run.sh [JOBS [SEEDS]]
set -euo pipefail

jobs=${1:-$(nproc)}
seeds=${2:-5000}
planted=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$planted/../../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT

build() { cmake --build build --target sluice_sim --parallel "$jobs" >/dev/null; }

git -C "$root" archive HEAD | tar -x -C "$copy"
cd "$copy"
cmake -S . -B build -G Ninja -DCMAKE_PREFIX_PATH="$root/build/deps/usr" >/dev/null
build
cp build/bin/sluice_sim sound_sim

missed=0
for bug in "$planted"/*.patch; do
  patch --quiet --fuzz=0 -p1 <"$bug"
  build
  failure=$(build/bin/sluice_sim --count "$seeds" --jobs "$jobs" --max-failures 1 |
    sed -n '/^seed /p' | sort -n -k2 | sed -n 1p || true)
  read -r _ seed _ <<<"$failure"
  if [[ -n $failure ]] && ./sound_sim --seed "$seed" >/dev/null; then
    echo "$(basename "$bug" .patch): caught, $failure"
  else
    echo "$(basename "$bug" .patch): MISSED"
    missed=1
  fi
  patch --quiet -p1 --reverse <"$bug"
done
exit "$missed"
