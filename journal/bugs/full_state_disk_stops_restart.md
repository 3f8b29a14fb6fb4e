# full_state_disk_stops_restart

**Found by** a model, following up other testers' suspicions.

**How it showed.** Nodes that had been stopped with SIGTERM did not start while their state disk was full, though killed ones did.

**Cause.** A start must clear the record's word of a good stop, which took room for a new file.

**Fix.** A good stop keeps the record that it replaces under a second name, and the next start renames that back if it says the right thing.

**Test.** `test_full_state_disk_stops_restart`.

**Cost.** A start with other options still needs room.
