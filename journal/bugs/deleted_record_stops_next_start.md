# deleted_record_stops_next_start

**Found by** a model, testing folders, and shown by another.

**How it shows.** A running node's `node.json` is deleted, and the cluster stays protected. After a power cut the node refuses to start, and asks for
"the folder that it had before". A restart without a reboot, or a reboot after a good stop, needs nobody.

**Cause.** The watch looks only at whether the path still leads to the folder. A folder with spill files and no record looks like a mistyped one.

**Fix.** The node writes its record again once that has been gone for a second, while its lock and its copy of the ledger are still there. Whoever is
deleting the whole folder has taken those by then.

**Test.** `test_deleted_record_stops_next_start`.

**Cost.** A power cut within that second still needs `--discard`.
