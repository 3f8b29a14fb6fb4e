#!/bin/bash
# Runs staging, the model and its analysis on this machine: run.sh [OUTPUT_FOLDER]
# It uses what `make` built, or what is in $SLUICE_BUILD.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
build=${SLUICE_BUILD:-$here/../../build}
output=${1:-$build/tidewater}
readers=3
if [[ ! -x $build/bin/tidewater ]]; then
  echo "$build/bin/tidewater is missing: install gfortran and MPI, then run make" >&2
  exit 1
fi
export PATH=$build/bin:$PATH PYTHONPATH=$build/python
mkdir -p "$output"

staging=$(mktemp -d)
finish() {
  jobs -pr | xargs -r kill
  sluice down --dir "$staging" --discard >/dev/null
  rm -rf "$staging"
}
trap finish EXIT
sluice up --dir "$staging" --nodes 3 --memory 256MiB --flash 0 >/dev/null
export SLUICE_CLUSTER=$staging/cluster.json

analysis=()
for ((rank = 0; rank < readers; rank++)); do
  "${PYTHON:-/usr/bin/python3}" -B "$here/analyse.py" "$output" $readers $rank &
  analysis+=($!)
done
# Open MPI needs leave to run more ranks than there are cores.
# Ranks that spin while they wait would starve each other on a busy machine.
OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_mpi_yield_when_idle=1 mpiexec -n 7 tidewater $readers
for process in "${analysis[@]}"; do wait "$process"; done
