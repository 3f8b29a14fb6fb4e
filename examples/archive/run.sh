#!/usr/bin/env bash
# Archives daily means of a model that crashes on its second evening, and restarts from noon.
# It works in the current folder, and needs `sluice` on the PATH and in Python.
set -euo pipefail
here=$(dirname "$0")
python=${PYTHON:-python3}

sluice up --dir staging --memory 64MiB
trap 'sluice down --dir staging --discard' EXIT
export SLUICE_CLUSTER=staging
sluice archive ocean --to days --mean 24 --min 24 --max 24 >archive.log &

"$python" "$here/hours.py" 0 43 crash || sluice rewind ocean 36
"$python" "$here/hours.py" 36 78
wait $!
"$python" "$here/days.py" days
