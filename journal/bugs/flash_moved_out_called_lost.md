# flash_moved_out_called_lost

**Found by** a model, testing the fixes to the commands that delete data.

**How it showed.** Flash was moved from the nodes' own folders to a device, and the first `up` lacked `--flash-dir`. Evicted steps gave
`data_lost`, and `up` then refused the option.

**Cause.** A flash folder that was missing beside the node's record was taken for deleted, and made again under the same name.

**Fix.** The new folder takes another name. When a later start finds the old one in its `--flash-dir`, it moves the new folder's spill files there, with
higher numbers, and goes on in it. The steps are whole again once their nodes have them. A folder that was given up for a late mount is taken back likewise.

Two fixes failed first:

- Awaiting such a folder like any other. Flash that really was deleted on more nodes than the parity covers then gave `unavailable` for ever, where the
  manual promises `data_lost`, and `history.disasters` hung. At its start a node cannot tell the two apart.
- Keeping the name, and preferring the moved folder if the new one is empty. Within a second of the wrong start it no longer was. Nor can the files simply
  be put together: both folders count from 1, and a node deletes the second file of a number.

**Test.** `test_flash_moved_out_called_lost`.

**Cost.** Readers get `data_lost` between the two starts.

The steps could then stay `lost`: see [whole_step_stays_lost](whole_step_stays_lost.md).
