# export_overlooks_step_of_shared_values

**Found by** a model, testing backup and upgrade.

**How it showed.** A model died after putting only the time of a step. `sluice down` refused for that step, and the export that it advised
exited with 0 and named nothing.

**Cause.** The test for an acknowledged put looked at puts and seals, and a shared value is neither. A salvage's list of lost steps had the
same test.

**Fix.** One function answers for an export, a restore and a salvage, and counts shared values.

**Test.** tests/bugs/nodes/test_export_overlooks_step_of_shared_values.py.

**Cost.** None.
