#!/usr/bin/env bash
# Fuzzes each target, or those named, for some seconds. What they learn is kept in the build folder
# for the next run, beside their logs and any input that broke the product.
set -euo pipefail
usage="usage: [FUZZ_JOBS=N] $0 BUILD_FOLDER SECONDS [TARGET...]"
build=${1:?$usage}
seconds=${2:?$usage}
shift 2

fuzz() {
  local build=$1 seconds=$2 target=$3
  local folder=$build/fuzz/$target
  mkdir -p "$folder"
  if "$build/bin/sluice_fuzz" "--$target" "-max_total_time=$seconds" -max_len=4096 -timeout=30 \
    "-artifact_prefix=$folder-" "$folder" >"$folder.log" 2>&1; then
    echo "$target: $(grep DONE "$folder.log")"
  else
    echo "$target: FAILED, see $folder.log"
    return 1
  fi
}
export -f fuzz
export UBSAN_OPTIONS=print_stacktrace=1

if (($# > 0)); then printf '%s\n' "$@"; else "$build/bin/sluice_fuzz"; fi |
  xargs -n 1 -P "${FUZZ_JOBS:-$(nproc)}" bash -c 'fuzz "$@"' fuzz "$build" "$seconds"
