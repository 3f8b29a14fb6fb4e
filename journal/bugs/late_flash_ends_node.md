# late_flash_ends_node

**Found by** a model, testing folders, and shown by another.

**How it shows.** Nodes serve while their flash is late, and exit when it is mounted. In one case `--flash-dir` had been forgotten, so they copied the
spill files to a state disk that was too small. In the other the device was read-only, and had the draft of a spill.

**Cause.** A node goes on from a folder that has returned by starting again within its process, and any error in a start ends it.

**Fix.** Both errors are gone. Without `--flash-dir`, spill files stay in the place that has most of them, so nothing is copied to the state disk. A
draft on a read-only device is left alone. Going on without flash that cannot be opened was not built, since a first start should still refuse, and a
copy may be half done. So any other error in such a start still ends the node, with its cause, and loses nothing.

**Tests.** `test_late_flash_ends_node_without_its_option` and `test_late_flash_ends_node_if_read_only`.
