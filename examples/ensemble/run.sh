#!/usr/bin/env bash
# Assimilates observations into an ensemble of eight members, of which one crashes and restarts.
# It works in the current folder, and needs `sluice` on the PATH and in Python.
set -euo pipefail
here=$(dirname "$0")
python=${PYTHON:-python3}

sluice up --dir staging --memory 64MiB
trap 'sluice down --dir staging --discard' EXIT
export SLUICE_CLUSTER=staging

("$python" -B "$here/member.py" 0 12 || "$python" -B "$here/member.py" 0) &
members=($!)
for member in {1..7}; do
  "$python" -B "$here/member.py" "$member" &
  members+=($!)
done
"$python" -B "$here/assimilate.py" 8
for member in "${members[@]}"; do wait "$member"; done
