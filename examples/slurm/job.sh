#!/bin/bash
#SBATCH --job-name=tidewater
#SBATCH --ntasks=13
#SBATCH --time=10
#
# Runs staging, the Tidewater model and its analysis in one allocation. Submit it from the top of
# the source tree, on a file system that all hosts share, with `sluice` and `tidewater` on PATH and
# the Python package installed:
#
#   sbatch examples/slurm/job.sh [OPTIONS FOR sluice node, such as --interface ib0]
set -euo pipefail

nodes=3 writers=7 readers=3
run=$PWD/tidewater-$SLURM_JOB_ID
mkdir "$run"
export SLUICE_CLUSTER=$run/staging/cluster.json

# Each host stops its own staging nodes and removes their memory and flash, however the job ends.
stop_staging() {
  srun --overlap --ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 sluice down --dir "$run/staging"
}
trap stop_staging EXIT

# The nodes find each other through the shared folder. Spread over three hosts or more, they
# survive the loss of a host; --no-kill keeps Slurm from ending the others when one goes.
srun --overlap --ntasks=$nodes --distribution=cyclic --no-kill --kill-on-bad-exit=0 --wait=0 \
  sluice node --dir "$run/staging" --nodes $nodes --memory 256MiB --flash 0 "$@" &
sluice wait --dir "$run/staging"

srun --overlap --ntasks=$readers "${PYTHON:-python3}" -B examples/tidewater/analyse.py "$run" $readers &
analysis=$!
srun --overlap --ntasks=$writers --kill-on-bad-exit=1 tidewater $readers
wait $analysis
