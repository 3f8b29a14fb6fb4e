#!/usr/bin/env bash
# Runs every formatter's check and linter, given a configured build folder. Fails if any does.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
build=${1:?usage: $0 BUILD_FOLDER}
PATH=$PATH:$PWD/build/deps/ruff/bin

failed=0

tracked() { git ls-files -z -- "$@" ':!journal'; }

tracked '*.c' '*.cpp' '*.h' | xargs -0 clang-format --dry-run --Werror || failed=1
tracked '*.sh' .ci/run | xargs -0 shellcheck || failed=1
ruff check . || failed=1
ruff format --check . || failed=1
mypy || failed=1
run-clang-tidy-22 -quiet -hide-progress -j "$(nproc)" -p "$build" '\.(c|cpp)$' 2>&1 |
  sed -E '/^$|^[0-9]+ warnings? generated/d' || failed=1
exit "$failed"
