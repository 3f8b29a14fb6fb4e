#!/bin/bash
# Runs examples/slurm/job.sh under a private single-host Slurm, and checks its results against
# examples/tidewater/run.sh: run.sh [BUILD_FOLDER]
#
# It needs root and Debian's slurmctld, slurmd, slurm-client and munge, so CTest does not run it.
# Its own network namespace keeps the daemons on loopback and away from any real Slurm.
set -euo pipefail

if [[ -z ${IN_OWN_NETWORK:-} ]]; then
  IN_OWN_NETWORK=1 exec unshare --net "$0" "$@"
fi
ip link set lo up
ip address add 127.0.0.2/8 dev lo  # With only 127.0.0.1, getaddrinfo tells Slurm there is no IPv4.

source=$(cd "$(dirname "$0")/../.." && pwd)
build=$(realpath "${1:-$source/build}")
work=$(mktemp -d)
finish() {
  jobs -pr | xargs -r kill
  wait
  rm -rf "$work"
}
trap finish EXIT
chmod 755 "$work"
cd "$work"
mkdir spool state memory
ln -s "$source/examples" examples

host=$(hostname -s)
cat >slurm.conf <<CONF
ClusterName=private
SlurmctldHost=$host(127.0.0.1)
SlurmUser=root
AuthInfo=socket=$work/munge.socket
StateSaveLocation=$work/state
SlurmdSpoolDir=$work/spool
SlurmctldPidFile=$work/slurmctld.pid
SlurmdPidFile=$work/slurmd.pid
MailProg=/bin/true
MpiDefault=pmix
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
NodeName=$host NodeAddr=127.0.0.1 CPUs=16
PartitionName=all Nodes=ALL Default=YES
CONF
export SLURM_CONF=$work/slurm.conf

mungekey --create --keyfile=munge.key
munged --foreground --key-file="$work/munge.key" --socket="$work/munge.socket" \
  --pid-file="$work/munge.pid" --seed-file="$work/munge.seed" 2>munge.log &
timeout 10 bash -c 'until [[ -S munge.socket ]]; do sleep 0.1; done'
slurmctld -D &>slurmctld.log &
slurmd -D &>slurmd.log &

export PATH=$build/bin:$PATH PYTHONPATH=$build/python PYTHON=/usr/bin/python3
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_btl=self,vader
export OMPI_MCA_oob_tcp_if_include=127.0.0.0/8
job=(examples/slurm/job.sh --interface lo --memory-dir "$work/memory")
if ! timeout 300 sbatch --wait --output=job.log "${job[@]}"; then
  tail -n 30 ./*.log
  exit 1
fi
cat job.log
rmdir memory  # Fails if the job left staged data behind.

SLUICE_BUILD=$build examples/tidewater/run.sh "$work/local" >/dev/null
$PYTHON - tidewater-*/tidewater.npz local/tidewater.npz <<'CHECK'
import sys
import numpy as np
np.testing.assert_equal(*(dict(np.load(file)) for file in sys.argv[1:]))
CHECK
echo "The job's results equal those of the local run."
