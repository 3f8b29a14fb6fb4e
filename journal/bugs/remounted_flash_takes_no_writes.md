# remounted_flash_takes_no_writes

**Found by** a model, testing flash.

**How it showed.** The file system under `--flash-dir` failed, and was mounted again under running nodes. They never spilled again, so puts and drains waited beside empty flash.

**Cause.** Reads and writes reach flash by its path. The check for free room before each spill used the descriptor from the start, which belonged to the dead mount.

**Fix.** It goes by the path too, and by the descriptor only if the path leads nowhere, since a write creates a deleted folder again.

**Test.** `test_remounted_flash_takes_no_writes`.

**Cost.** One more `open` for each spill file.
