# reboot_forgets_later_deliveries

**Found by** models, checking recorded histories, as two leads.

**How it showed.** All hosts rebooted just after a worker had taken a durable step from another. The displaced worker's release then succeeded, and freed the step under its successor. And `delivery` fell back, from 4 to 2 in one try.

**Cause.** A worker's claim waited for no disk. A salvage counts each kept step as delivered once, which covers only the first claim.

**Fix.** A later delivery of a step on flash waits until its entry is on disk, as a release does.

**Cost.** One sync for each such open. After a salvage that is every open of a kept step by a worker.

**Test.** `test_reboot_forgets_later_deliveries`.
