# import_cannot_be_repeated_after_upgrade

**It has no fix, and is [a limit in the manual](../rules/nodes.md#from-release-020).** Nothing is lost: the import refuses, and the folder stays whole.

**Found by** a model, testing the operator's tools.

**How it shows.** Release 0.2.0 imported a folder, and the cluster was upgraded. A repeat exits with 1, saying that the cluster has another step of that
number, and puts none of the later steps.

**Cause.** That release imported by plain puts, so the cluster's step has a fingerprint of its own.

**What was tried.** A receipt of 0.2.0 was made to vouch for a complete or freed step of the stream's first attempt, since I took a number to have only one step
until a rewind. That passed the finder's script for a finished import. It was wrong, and caused [a loss](old_receipt_vouches_for_other_step.md), so it was taken back.
Comparing the bytes would be sound for a live step, but not for one that is freed or half put.

Two other models have read that argument and agree. A freed step leaves no bytes, and the receipt names no history, so a cluster whose import ran and one whose model used those numbers can look the same.
Going on is right in the first, and passes over unread steps in the second. The refusal names the way out, a rewind.

**Test.** `test_import_cannot_be_repeated_after_upgrade` in tests/bugs/export checks the refusal and the way out.
