# import_cannot_be_repeated_after_upgrade

**Found by** a model, testing the operator's tools.

**How it showed.** Release 0.2.0 imported a folder, and the cluster was upgraded. A repeat exited with 1, saying that the cluster had another step of that number, and put none of the later steps.

**Cause.** That release imported by plain puts, so the cluster's step has a fingerprint of its own.

**Fix.** A receipt of 0.2.0 vouches for a complete or freed step of the stream's first attempt, where a number has only ever had one step. A step that such an import left half put, or put after a rewind, cannot be told from a writer's. The refusal now names the way out, a rewind, and the upgrade steps say to finish imports first.

**Test.** `test_import_cannot_be_repeated_after_upgrade` in tests/bugs/export.

**Cost.** None.
