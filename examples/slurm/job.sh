#!/bin/bash
#SBATCH --job-name=tidewater
#SBATCH --nodes=5
#SBATCH --exclusive
#SBATCH --time=10
#SBATCH --no-kill
#
# Runs staging, the Tidewater model and its analysis in one allocation. Submit it from the folder
# that holds examples/, on a file system that all hosts share, with `sluice` and `tidewater` on PATH
# and the Python package installed:
#
#   sbatch examples/slurm/job.sh [OPTIONS FOR sluice node, such as --interface ib0]
set -euo pipefail

nodes=4 writers=7 readers=3
run=$PWD/tidewater-$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}
mkdir "$run"
export SLUICE_CLUSTER=$run/staging/cluster.json

# Staging has the last hosts to itself, so that losing one of them takes no rank with it.
staging=(--nodelist="$(scontrol show hostnames | tail -n $nodes | paste -sd,)" --nodes="$nodes")
compute=(--exclude="${staging[0]#*=}" --nodes=$((SLURM_JOB_NUM_NODES - nodes)) --overlap)

# --no-kill, here and above, and the last three options keep the rest going if a host or a node
# is lost. The nodes' data outlives the nodes, but not the step beside them, however the job ends.
on_each=(srun "${staging[@]}" --ntasks="$nodes" --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --mpi=none)
"${on_each[@]}" sluice discard-on-exit --dir "$run/staging" &
# Many sites give a task one core, unless it asks for more.
"${on_each[@]}" --whole --cpu-bind=none \
  sluice node --dir "$run/staging" --nodes $nodes --memory 256MiB "$@" &
sluice wait --dir "$run/staging"

srun "${compute[@]}" --ntasks=$readers --kill-on-bad-exit=1 --mpi=none \
  "${PYTHON:-python3}" -B examples/tidewater/analyse.py "$run" $readers &
analysis=$!
sluice run -- srun "${compute[@]}" --ntasks=$writers --kill-on-bad-exit=1 tidewater $readers
wait $analysis
