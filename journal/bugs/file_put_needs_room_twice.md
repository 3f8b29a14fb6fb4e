# file_put_needs_room_twice

**Found by** a model, testing the fix of [k03_mapped_write_breaks_parity](k03_mapped_write_breaks_parity.md), which caused it.

**How it showed.** `sluice put` of 140 MiB into an empty cluster of 275 MiB exited with 75, and never sealed.

**Cause.** The command seals a file by repeating its put. I had counted on a repeat sending only a digest, which was true only of a rank that
had sealed, so every file was stored twice.

**Fix.** That of [repeated_put_needs_room_twice](repeated_put_needs_room_twice.md): any repeat sends only its digest.

**Test.** `test_file_put_needs_room_twice`.

**Cost.** None of its own.
