# later_import_forgets_deliveries

**Open.** **Found by** a model, testing [workers' limits in an export](import_drops_doubt.md).

**How it shows.** A step was exported, set aside by its workers, and exported again. After both imports it is handed out again. So it is if the new stream has a history, and no worker has come yet. The limits then count anew, and no step is lost.

**Cause.** Deliveries are noted only when an import declares the step, and only for a group that is known to be of workers.

**Test.** `test_later_import_forgets_deliveries`.
