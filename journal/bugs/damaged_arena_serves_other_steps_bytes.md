# damaged_arena_serves_other_steps_bytes

**Found by** a model, testing the store.

**How it showed.** A node restarted with damage in its arena's marks, and gets returned another step's bytes with no error.

**Cause.** A freed slot kept its header, and the read cache put another fragment's body and checksums behind it. Only a mark, which has no checksum,
said that this was no record. Block checksums do not name their fragment, so every check passed.

**Fix.** A header is wiped when its record is withdrawn, and again when its slot is dealt out. The second covers records that were never published,
and arenas that 0.4.0 used. Checksums seeded with the fragment's id would be stronger, but change the stored format and the clients' protocol. A sweep
of an older arena at the start would touch every granule, so a pair that 0.4.0 had already formed stays until its slot is used again.

**Test.** `test_damaged_arena_serves_other_steps_bytes`.

**Cost.** Two writes of 64 bytes for each fragment.
