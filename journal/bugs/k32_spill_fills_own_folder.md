# k32_spill_fills_own_folder

**Found by** a model, reproducing a hang that was suspected from reading the code.

**How it showed.** Spill files filled the disk that also had the ledger's copy. Releases of spilled steps wait for that copy, and
only they could free the disk, so readers got `unavailable` for good.

**Cause.** Spilling stopped only at `--flash`, or when a write failed.

**Fix.** Before each spill file, the node asks the file system what is free. It leaves enough for one copy of the ledger at its
limit, and for every node of the host to replace its present one. It does so whether or not the folders share a disk, since
volumes of one pool look like different devices.

**Tests.** `LastingFlash.SpillsLeaveTheRoomThatTheyAreToldTo`, and `FlashMovesTest.SpillsLeaveRoomForTheLedgersCopy`.

**Cost.** One `fstatvfs` for each 2 MiB, and about 13 MiB of a full disk for a lone node of 64 MiB. A quota is not seen, and
another program can still fill the disk.
