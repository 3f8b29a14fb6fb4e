# deleted_record_stops_next_start

**Open.** Nothing is lost: `--discard` starts the node, and every durable step was then read.

**Found by** a model, testing folders, and shown by another.

**How it shows.** A running node's `node.json` is deleted, and the cluster stays protected. After a power cut the node refuses to start, and asks for
"the folder that it had before". A restart without a reboot, or a reboot after a good stop, needs nobody.

**Cause.** The watch looks only at whether the path still leads to the folder. A folder with spill files and no record looks like a mistyped one.

**What would fix it.** The node could write its record again. That was not built, since it would race whoever is deleting the whole folder, as
`sluice down` does.

**Test.** `test_deleted_record_stops_next_start`, which is expected to fail.
