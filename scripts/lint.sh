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

# The ADIOS2 plugin and the peers' drivers are built apart, so the build folder has no flags for them.
apart=(-std=c++20 -Wall -Wextra -Wno-missing-field-initializers -Iinclude -Isrc -DFMT_HEADER_ONLY
  -DADIOS2_USE_MPI -idirafter build/deps/adios2/include)
unbuilt() {
  tracked '*.cpp' | while read -rd '' file; do
    grep -qF "/$file\"" "$build/compile_commands.json" || echo "$file"
  done
}
{
  run-clang-tidy-22 -quiet -hide-progress -j "$(nproc)" -p "$build" '\.(c|cpp)$' &&
    unbuilt | xargs -P "$(nproc)" -I {} clang-tidy-22 --quiet {} -- "${apart[@]}"
} 2>&1 | sed -E '/^$|^[0-9]+ warnings? generated/d' || failed=1
exit "$failed"
