#!/usr/bin/env bash
# Runs pytest on the arguments, in namespaces of its own, which nothing that it starts outlives.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
export SLUICE_BUILD=${SLUICE_BUILD:-$root/build}
export PYTHONPATH=$SLUICE_BUILD/python:$root/tests/bugs:$root/tests
export PYTHONDONTWRITEBYTECODE=1

apart=(unshare --mount --net --uts --pid --fork --mount-proc --kill-child)
((EUID == 0)) || apart+=(--map-root-user)
"${apart[@]}" true || exit 77
# The shell stays as process 1, to reap the nodes that `sluice up` leaves behind.
exec "${apart[@]}" bash -c '"$@"; exit' - \
  "${PYTHON:-/usr/bin/python3}" -m pytest -q --tb=short -rxXs -p lab.plugin "$@"
