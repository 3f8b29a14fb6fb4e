# k03_retry_seals_changed_bytes

**Found by** a model, testing the known losses.

**How it showed.** Another program set and cleared a flag in a file's header during `sluice put`, which rightly exited with 1. The put was
repeated on the quiet file, exited with 0, and readers got other bytes than the file's: 4 to 11 of about 40 steps.

**Cause.** The digest came from a fragment's first encoding, but a fragment that a node refused was encoded afresh from the file. The
unsealed put stayed committed under a digest of bytes that it did not hold, so the repeat matched it and sealed them.

**Fix.** A put remembers a hash of each fragment's checksums, and fails with `conflict` if a fragment that is made again has another. That
holds for every language. See also [k03_mapped_write_breaks_parity](k03_mapped_write_breaks_parity.md).

**Test.** `ChangingBytes.AreStoredAsOneValueOrNotAtAll`.

**Cost.** One hash of 512 bytes for each fragment of 256 KiB.
