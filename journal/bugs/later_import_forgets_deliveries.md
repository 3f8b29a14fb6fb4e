# later_import_forgets_deliveries

**Fixed.** **Found by** a model, testing [workers' limits in an export](import_drops_doubt.md).

**How it showed.** A step was exported, set aside by its workers, and exported again. After both imports it was handed out again. So it was if the
new stream had a history, and no worker had come yet.

**Cause.** Deliveries were noted only when an import declared the step, and only for a group that was known to be of workers.

**Fix.** Every import of a step raises its deliveries to the export's, and brings the limits unless a worker has taken it here. An export's group of workers
becomes one here, unless it has left and subscribed again.

**Test.** `test_later_import_forgets_deliveries`.

**Cost.** None.
