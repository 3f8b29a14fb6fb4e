#!/usr/bin/env bash
# Builds earlier releases from the repository's history, for the tests, and prints each build folder.
#
# Each gets bin/sluice, and from 0.4.0 on also its libraries. A release never changes, so it is
# built once, in the user's cache. It is not optimised, since the tests give it little to do.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commits=([0.1.0]=08ccc9f32f0e [0.2.0]=efe14e7685f4 [0.3.0]=f2b4145b9756 [0.4.0]=012d7dd57744
  [0.5.0]=7952e1eed4b4 [0.6.0]=16253240dbef)
cache=${XDG_CACHE_HOME:-$HOME/.cache}/sluice/releases

# build VERSION FOLDER
build() {
  local targets=(sluice)
  [[ $1 == 0.[123].* ]] || targets+=(sluice_shared bindings/python/all)
  [[ $1 == 0.[1-5].* ]] || targets+=(sluice_netcdf)
  git archive "${commits[$1]}" | tar -xC "$2"
  cmake -S "$2" -B "$2/build" --fresh -G Ninja --log-level=WARNING -DBUILD_TESTING=OFF \
    -DCMAKE_CXX_FLAGS_RELEASE=-DNDEBUG -DCMAKE_PREFIX_PATH="$PWD/build/deps/usr"
  cmake --build "$2/build" --target "${targets[@]}" -- --quiet
  find "$2/build" -name '*.o' -delete
  touch "$2/built"
}

(($# > 0)) || set -- "${!commits[@]}"
for version; do
  folder=$cache/${commits[$version]:?is no release}
  if [[ ! -e $folder/built ]]; then
    mkdir -p "$folder"
    (
      flock 9
      [[ -e $folder/built ]] || build "$version" "$folder" >&2
    ) 9>"$folder.lock"
  fi
  echo "$folder/build"
done
