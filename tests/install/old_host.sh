#!/usr/bin/env bash
# Checks what scripts/portable.sh made: by the versions of its symbols, and by handing steps over
# in a root file system that has only the old glibc and the run-time libraries of RHEL 8's GCC.
set -euo pipefail
usage="usage: $0 DIST TOOLS GLIBC"
dist=${1:?$usage} tools=${2:?$usage} glibc=${3:?$usage}
runtimes=$(dirname "$tools")/gcc-8
[[ -e $runtimes/lib/libstdc++.so.6 ]] ||
  micromamba create -q -y -p "$runtimes" -c conda-forge libgcc-ng=8.5 libstdcxx-ng=8.5

work=$(mktemp -d)
old_host() {
  "$tools/bin/bwrap" --ro-bind "$tools/x86_64-conda-linux-gnu/sysroot/lib64" /lib64 \
    --ro-bind "$work/runtimes" /usr/lib64 --ro-bind "$tools" "$tools" --bind "$work" "$work" \
    --proc /proc --dev /dev --ro-bind /sys /sys --chdir "$work" --clearenv \
    --setenv SLUICE_CLUSTER cluster --setenv PATH "$work/sluice/bin:$work/env/bin" "$@"
}
trap '"$work/sluice/bin/sluice" down --dir "$work/cluster" --discard >/dev/null; rm -r "$work"' EXIT
fail() { echo "$*" >&2 && exit 1; }

cd "$work"
mkdir sluice runtimes
cp -L "$runtimes"/lib/{libgcc_s.so.1,libstdc++.so.6} runtimes
tar -xf "$dist"/sluice-*.tar.gz -C sluice --strip-components 1
"$tools/bin/python" -m venv --system-site-packages env
env/bin/pip install -q --no-index "$dist"/sluice-*.whl

while read -r binary; do
  newest=$(readelf -V "$binary" | grep -o 'Name: GLIBC_[0-9.]*' | cut -d_ -f2 | sort -V | tail -n 1)
  printf '%s\n' "$newest" "$glibc" | sort -CV || fail "$binary needs glibc $newest"
  if readelf -d "$binary" | grep -E 'PATH\).*(\[|:)/'; then fail "$binary names a folder of this machine"; fi
done < <(find sluice env/lib/*/site-packages/sluice -type f \( -name sluice -o -name '*.so*' \))

examples=sluice/share/doc/sluice/examples/handoff
compilers=$tools/bin/x86_64-conda-linux-gnu
query=("$tools/bin/pkg-config" "$work/sluice/lib/pkgconfig/sluice.pc")
read -ra flags < <("${query[@]}" --cflags --libs)
"$compilers-gfortran" "$("${query[@]}" --variable=fortran_source)" $examples/produce.f90 "${flags[@]}" -o produce
"$compilers-gcc" $examples/consume.c "${flags[@]}" -o consume_c
# Red Hat's newer compilers also put into the program what the host's libstdc++ lacks.
"$compilers-g++" -std=c++20 -static-libstdc++ $examples/consume.cpp "${flags[@]}" -o consume_cpp

running=$(old_host python -c 'import os; print(os.confstr("CS_GNU_LIBC_VERSION"))')
[[ $running == "glibc $glibc" ]] || fail "the old host has $running"

hand_off() {
  old_host sluice up --dir cluster --nodes 3 --memory 128MiB --memory-dir "$work/memory" --flash 0 >/dev/null
  old_host ./produce
  [[ $(old_host "$@") == 'step 0: 12 13 14'*'step 2: '* ]] || fail "$* did not get the steps"
  old_host sluice down --dir cluster >/dev/null
}
hand_off --setenv LD_PRELOAD /usr/lib64/libgcc_s.so.1:/usr/lib64/libstdc++.so.6 ./consume_c
hand_off ./consume_cpp
hand_off --setenv LD_PRELOAD "$tools/lib/libxxhash.so.0" python $examples/consume.py
hand_off --setenv PYTHONPATH sluice/lib/python python $examples/consume.py
echo "The command, the libraries and the wheel work with $running."
