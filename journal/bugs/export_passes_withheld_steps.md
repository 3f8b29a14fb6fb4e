# export_passes_withheld_steps

**Found by** a model, reading a fix of salvage.

**How it showed.** Once consumers had confirmed the loss, `sluice export STREAM` exited with 0 while the cluster [withheld](../withheld-steps.md) steps that could still come back.

**Cause.** The image of a stream left them out, and only an untold loss failed the export.

**Fix.** The image says that steps are withheld, and the export exits with 6.

**Test.** `test_export_passes_withheld_steps` in tests/bugs/export.

**Cost.** It does so even if the folder has those steps from before.
