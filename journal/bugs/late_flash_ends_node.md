# late_flash_ends_node

**Open.** Nothing is lost: once the cause is mended, the nodes start and every durable step is read.

**Found by** a model, testing folders, and shown by another.

**How it shows.** Nodes serve while their flash is late, and exit when it is mounted. In one case `--flash-dir` had been forgotten, so they copied the
spill files to a state disk that was too small. In the other the device was read-only, and had the draft of a spill.

**Cause.** A node goes on from a folder that has returned by starting again within its process, and any error in a start ends it.

**What would fix it.** A start would have to go on without flash that it cannot open. That was not built, since a first start should still refuse,
and a copy may be half done.

**Tests.** `test_late_flash_ends_node_without_its_option` and `test_late_flash_ends_node_if_read_only`, which are expected to fail.
