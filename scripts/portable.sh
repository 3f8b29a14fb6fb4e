#!/usr/bin/env bash
# Builds a tarball and a wheel that run wherever glibc is 2.28 or later, as on RHEL 8, and leaves
# them in build-portable/dist. The compilers and libraries come from conda-forge.
set -euo pipefail
cd "$(dirname "$0")/.."
python=${PYTHON_VERSION:-3.11}
glibc=2.28
tools=$PWD/build/deps/portable-$python
build=build-portable/$python
dist=$PWD/build-portable/dist

if ! command -v micromamba >/dev/null; then
  echo "The portable build needs micromamba on the PATH." >&2
  exit 1
fi
[[ -x $tools/bin/bwrap ]] || CONDA_OVERRIDE_GLIBC=$glibc micromamba create -q -y -p "$tools" -c conda-forge \
  sysroot_linux-64=$glibc gxx_linux-64=12 gfortran_linux-64=12 cmake=4.4 ninja pkg-config \
  cli11=2.3 cpp-expected=1.1 fmt=9.1 isa-l=2.31 libboost-headers=1.83 libsodium=1.0.20 \
  blosc=1.21 nlohmann_json=3.11 prometheus-cpp=1.2 spdlog=1.11 xxhash=0.8.2 \
  python="$python" pybind11=2 numpy pip bubblewrap
PATH=$tools/bin:$PATH

# conda-forge's compiler would record its own folder in every binary, as a place to look for libraries.
mkdir -p "$build"
x86_64-conda-linux-gnu-gcc -dumpspecs >"$build/specs"
# The netCDF layer needs only these two, and none of the host's other headers may come in.
install -Dm644 -t "$build/netcdf" /usr/include/netcdf{,_dispatch}.h

cmake -S . -B "$build" -G Ninja --log-level=WARNING -Wno-author -DSLUICE_PORTABLE=ON -DBUILD_TESTING=OFF \
  -DCMAKE_PREFIX_PATH="$tools" -DCMAKE_INSTALL_LIBDIR=lib -DCMAKE_Fortran_COMPILER=NOTFOUND \
  -DCMAKE_LIBRARY_PATH="$PWD/build/deps/usr/lib/x86_64-linux-gnu" -DCMAKE_BUILD_RPATH="$tools/lib" \
  -DCMAKE_C_COMPILER=x86_64-conda-linux-gnu-gcc -DCMAKE_CXX_COMPILER=x86_64-conda-linux-gnu-g++ \
  -DSLUICE_NETCDF_INCLUDE_DIR="$PWD/$build/netcdf" \
  -DCMAKE_{EXE,SHARED,MODULE}_LINKER_FLAGS="-specs=$PWD/$build/specs"
cmake --build "$build"
rm -rf "$dist" "$build/installed"
cpack -G TGZ --config "$build/CPackConfig.cmake" -B "$dist"
rm -r "$dist/_CPack_Packages"
cmake --install "$build" --component python --strip --prefix "$build/installed" >/dev/null
python packaging/wheel_backend.py "$build/installed" "$dist" "manylinux_${glibc/./_}_x86_64"

tests/install/old_host.sh "$dist" "$tools" $glibc
ls "$dist"/*
