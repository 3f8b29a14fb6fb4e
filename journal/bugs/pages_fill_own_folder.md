# pages_fill_own_folder

**Found by** a model, which put a deep backlog on nodes with small disks.

**How it showed.** The pages of catalogs filled the disks that also had the ledger's copy. They stayed after every step was released, and the ledger never reached the disks again.

**Cause.** A page is deleted only once its end is on disk, and pages stopped only when a write failed. Spill files [once did the same](k32_spill_fills_own_folder.md).

**Fix.** A new page must leave room for one copy of the ledger at its limit, and for every node of the host to replace its present one. That is less than spills leave, so a catalog can still be
written anew on a disk that they have filled. Mending a page that the ledger counts on may use that room.

**Test.** `test_pages_fill_own_folder`.

**Cost.** A disk with less than that free takes no pages. A quota is not seen, and another program can still fill the disk.
