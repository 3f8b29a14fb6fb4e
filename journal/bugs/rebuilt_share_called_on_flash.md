# rebuilt_share_called_on_flash

**Found by** a model, testing the changes that keep steps on flash through repairs.

**How it showed.** A node came back with an empty disk and slow flash. Status said protected, and showed an evicted step as wholly
on flash. A reboot that cost one other disk then lost the step.

**Cause.** Only an adoption noted that fragments await flash. A node that rebuilt its own evicted share kept counting as spilled.

**Fix.** A node that joins with another disk gets that note for each share that it had evicted, so status counts those bytes as in
memory until it reports them spilled. The ledger cannot see files go from the same disk. There the node itself does not report
itself sound while it holds, in memory only, what the ledger counts as on flash, so status does not say protected.

**Tests.** `test_rebuilt_share_called_on_flash` and `test_share_rebuilt_onto_the_same_disk_called_on_flash`.

**Cost.** After damage to flash, protected returns only once the rebuilt copies are written, and not at all while that flash takes
no writes. Meanwhile the step's bytes on flash still count them. A command that let the node correct its share would be exact, and
was not tried.
