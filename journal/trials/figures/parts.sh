#!/usr/bin/env bash
# parts.sh PART...: the measurements of journal/figures-of-0.4.0.md. As root, from a built checkout.
set -u
lab() { timeout -s KILL "${LIMIT:-200}" tests/bugs/run.sh "$@" -s --show-capture=no 2>&1 | grep -E '^(= |\{"trial|E  )|^[0-9]+ (passed|failed)' | cut -c 1-300; }
full() { for case; do echo "$case" && lab "tests/bugs/full/measure_full_nodes.py::test_$case"; done; }

sizes() { full start restart_and_repair; }
returns() { full 'return[10-85-128]' 'return[32-85-128]' 'return[32-85-768]'; }
planning() { full 'planning[10-512-0]' 'planning[10-3800-0]'; }
flash() { LIMIT=300 full 'planning[4-2048-14]'; }
blade() { full blade; }
ensemble() { OPTIONS="--steps 3" lab tests/bugs/full/measure_ensemble.py; }

for part; do $part; done
