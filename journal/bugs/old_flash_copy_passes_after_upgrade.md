# old_flash_copy_passes_after_upgrade

**Found by** a model, testing the fixes to recovery.

**How it showed.** At the first start after an upgrade, an old copy of the flash beneath a late mount was taken for the true one, and steps gave
`data_lost` until the mount came.

**Cause.** Release 0.4.0 counted no starts, so 0 was compared with 0. A cleared state folder began at 0 too.

**Fix.** Without a count, a folder beneath an absent device is not trusted. A node with no record asks its note, and counts on from its flash folder's
number.

**It came back.** The test failed once, and 57 more runs passed. The first fix still trusted a folder that named no founding, as a copy by hand
would not. Release 0.4.0 leaves such a folder if it is stopped just after founding, and so does any file system without extended attributes. Now only
proof ends the wait: a count of starts that is no less than the record's, or a spill file of the last start. The count is in
[a file](../flash-history.md), which any copy brings along.

**Test.** `test_old_flash_copy_passes_after_upgrade`. The case without the founding always failed on 0.5.0.

**Cost.** Flash that was moved off its device just before the upgrade, to the same path, needs one start with `--discard`.
