# recreated_folder_trusted

**Found by** a model, testing the operator's commands.

**How it showed.** A running node's folders in shared places were deleted, and another account made folders of those names with writable
drafts. It then read the steps and the ledger.

**Cause.** The owner was checked only at the start, and drafts were opened without `O_EXCL`.

**Fix.** Every opening of a folder by its path checks the owner of the folder and of any link to it, and files are opened from that
descriptor. Drafts are exclusive. With only that, the node could never spill again and puts stalled, so flash whose name is taken moves to a
name with random letters.

**Tests.** `test_recreated_folder_trusted`.

**Cost.** An `open`, an `fstat` and an `lstat` more for each read or write of flash. A node whose memory folder is taken goes on without its
log.
