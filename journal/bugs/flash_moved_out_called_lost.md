# flash_moved_out_called_lost

**Found by** a model, testing the fixes to the commands that delete data.

**How it showed.** Flash was moved from the nodes' own folders to a device, and the first `up` lacked `--flash-dir`. Evicted steps gave
`data_lost`, and `up` then refused the option.

**Cause.** A flash folder that was missing beside the node's record was taken for deleted, and made again under the same name.

**Still open: a fix was tried and undone.** It awaited such a folder like any other, unless parity covered all that lacked theirs. But flash
that really was deleted on more nodes than that then gave `unavailable` for ever, where the manual promises `data_lost`, and
`history.disasters` hung after `wipe_too_many`. At its start a node cannot tell the two apart, and a destroyed disk is the likelier.

What is left to try: make the new folder under another name, and take the old one back when `--flash-dir` shows it. The steps' write-offs
would have to be undone too.

**Test.** `test_flash_moved_out_called_lost`, which is expected to fail.
