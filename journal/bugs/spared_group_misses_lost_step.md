# spared_group_misses_lost_step

**Found by** a model, testing the fixes of workers and readers.

**How it showed.** After `sluice close` of a crashed model's stream, a new put and a reboot of all hosts, a group that had read everything got a clean
end, and not `data_lost`. No release has this.

**Cause.** [The fix that spares finished groups](archive_told_of_released_step.md) trusted the disks' word that the stream was closed. But a reopening
waits for the disks only if no writer is attached.

**Fix.** That word counts only for a stream at rest.

**Test.** `test_spared_group_misses_lost_step`.

**Cost.** None.
