# import_keeps_old_scripts_release

**Found by** a model, testing the fix of [old_rank_of_grown_group_skips_step](old_rank_of_grown_group_skips_step.md).

**How it showed.** A script releases a step of the backlog after the model has declared a larger group. The job ends with an export, and the larger one imports it. That rank's script gives the new `--ranks`, but never gets the step, which is freed with its new part unread. In the first cluster it would have got it.

**Cause.** A script's release counts at once, and only `released_earlier` says that a restart voids it. The image of a step (`gateway/images.cpp`) leaves that out, so the export lists the release as one of the larger group.

**Fix.** An export leaves out the releases that a restart would void.

**Cost.** A script that gives no `--ranks` gets such a step again after the import.

**Test.** `test_import_keeps_old_scripts_release`.
