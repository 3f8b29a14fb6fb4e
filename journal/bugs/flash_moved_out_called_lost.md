# flash_moved_out_called_lost

**Found by** a model, testing the fixes to the commands that delete data.

**How it showed.** Flash was moved from the nodes' own folders to a device, and the first `up` lacked `--flash-dir`. Evicted steps gave
`data_lost`, and `up` then refused the option.

**Cause.** A flash folder that was missing beside the node's record was taken for deleted, and made again under the same name.

**Fix.** It is awaited like any other. The exception is a node that can see its peers' folders, and finds that parity covers all that
lack their flash: it is rebuilt at once, as before.

**Tests.** `test_flash_moved_out_called_lost`.

**Cost.** If such flash really was deleted beyond parity, its steps are `unavailable` until they are released or the nodes are given
`--discard`. A node with a lone `--state-dir` that lost its flash while all were stopped needs a restart once the others run.
