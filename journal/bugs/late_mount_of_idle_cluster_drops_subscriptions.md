# late_mount_of_idle_cluster_drops_subscriptions

**Found by** a model, testing folders and mounts.

**How it showed.** An idle cluster's devices were over 20 s late at a boot. It was founded anew in silence, and deleted its true ledger when they
came. Steps were then freed that a subscriber had never read.

**Cause.** A stop with no unreleased step counted as leaving nothing on the disks.

**Fix.** It does so only if the ledger also has no subscription, even of a dormant stream, no quota and no files of a loss. Open streams do not count,
since scripts often leave theirs open. Empty folders on devices that are present still found a new cluster, so the next job on cleared disks needs
nobody.

**Test.** `test_late_mount_of_idle_cluster_drops_subscriptions`.

**Cost.** If a job that had subscriptions ran on a mount that never returns, the next one with the same cluster file and paths waits for it, until
`--discard` or an accepted loss.
