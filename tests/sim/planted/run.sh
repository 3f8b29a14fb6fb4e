#!/usr/bin/env bash
# Tests the simulator: plants each bug here in a copy of the last commit, and requires that some
# seed fails with it and passes without it. A bug whose faults no seed draws names the test that
# must fail instead.
# Usage: tests/sim/planted/run.sh [JOBS [SEEDS]]
set -euo pipefail
shopt -s inherit_errexit

jobs=${1:-$(nproc)}
seeds=${2:-5000}
root=$(cd "$(dirname "$0")/../../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT

build() { cmake --build build --target "${1:-sluice_sim}" --parallel "$jobs" >/dev/null; }

git -C "$root" archive HEAD | tar -x -C "$copy"
cd "$copy"
cmake -S . -B build -G Ninja -DBUILD_TESTING=ON -DCMAKE_PREFIX_PATH="$root/build/deps/usr" >/dev/null
build
cp build/bin/sluice_sim sound_sim

# Each prints what caught the bug, if anything did.
by_test() {
  build "$1"
  "build/bin/$1" --gtest_filter="$2" | sed -n '/FAILED/{p;q}' || true
}
by_seed() {
  build
  failure=$(build/bin/sluice_sim --count "$seeds" --jobs "$jobs" --max-failures 1 |
    sed -n '/^seed /p' | sort -n -k2 | sed -n 1p || true)
  read -r _ seed _ <<<"$failure"
  if [[ -n $failure ]] && ./sound_sim --seed "$seed" >/dev/null; then echo "$failure"; fi
}

missed=0
for bug in tests/sim/planted/*.patch; do
  patch --quiet --fuzz=0 -p1 <"$bug"
  if read -r program filter < <(sed -n 's/^Caught by: //p' "$bug"); then
    failure=$(by_test "$program" "$filter")
  else
    failure=$(by_seed)
  fi
  if [[ -n $failure ]]; then
    echo "$(basename "$bug" .patch): caught, $failure"
  else
    echo "$(basename "$bug" .patch): MISSED"
    missed=1
  fi
  patch --quiet -p1 --reverse <"$bug"
done
exit "$missed"
