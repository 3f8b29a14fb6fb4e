# export_part_awaits_freed_step

**Found by** a model, testing the operator's tools.

**How it showed.** A step was freed after part 0 of an export had begun it. All parts stood still for up to twice `--wait`, and part 0 then waited for no other part again.

**Cause.** Part 0 waited for a report that nobody would write.

**Fix.** It looks whether the step is still live while it waits, as the other parts already did.

**Test.** `test_export_part_awaits_freed_step` in tests/bugs/export.

**Cost.** A question to the gateway at each look.
