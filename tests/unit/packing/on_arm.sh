#!/bin/bash
# Builds the tests of packing and of checksums for aarch64, and runs them under emulation. Their
# golden values are x86's.
set -euo pipefail
cd "$(dirname "$0")/../../.."
command -v aarch64-linux-gnu-g++ qemu-aarch64 || exit 77
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

# The libraries that these use are all headers, which serve every processor.
gtest=/usr/src/googletest/googletest
flags=(-O3 -Iinclude -Isrc -Itests "-I$gtest" -idirafter /usr/include -DFMT_HEADER_ONLY
  -DSLUICE_VERSION='"0"' -DSLUICE_GOLDEN='"tests/unit/packing/golden"')
compile() {
  local object=$scratch/${1//\//-}.o
  aarch64-linux-gnu-gcc "${flags[@]}" "${@:2}" -c "$1" -o "$object"
}
for file in src/base/xxh3/*.c; do compile "$file"; done
for file in src/base/{basics,checksum,names}.cpp src/packing/{,kernels/}*.cpp; do
  compile "$file" -std=c++20
done
for file in tests/unit/packing/*.cpp tests/unit/base/xxh3_test.cpp "$gtest"/src/gtest{-all,_main}.cc; do
  compile "$file" -std=c++20 -O1
done
aarch64-linux-gnu-g++ "$scratch"/*.o -o "$scratch/tests"
qemu-aarch64 -L /usr/aarch64-linux-gnu "$scratch/tests" --gtest_brief=1
