# k04_bad_first_sector_stays_hidden

**Found by** a model, reproducing a loss that was suspected from reading the code.

**How it showed.** The first 4 KiB of one spill file went bad. The node rebuilt one record and `status` said protected. After a
reboot in which another node lost its flash, a step gave `data_lost`.

**Cause.** A running node finds records by its index, but a new one by the marks at the file's start. The check never read the
marks, so the file's other records looked good though no restart could find them.

**Fix.** Checking a record includes its mark. If that is missing, the file is read twice, and rewritten with the marks of all
records that verify. If that fails, the record counts as unreadable and is rebuilt. Discarding the records would be simpler, but
would lose good data while another node is down. Searching a file for headers would let payload pose as a record.

**Tests.** Three in `LastingFlash`, from `ABadFirstSectorCostsOnlyItsOwnRecordAtTheNextStart` on.

**Cost.** A pass reads one more page of each file, at most.
