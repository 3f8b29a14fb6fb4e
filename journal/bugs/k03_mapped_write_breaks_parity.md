# k03_mapped_write_breaks_parity

**Found by** a model, testing the known losses.

**How it showed.** A program wrote a file through `numpy.memmap` while `sluice put` sent it. All 8 puts exited with 0, and each step read
back other bytes after one node's crash than before it.

**Cause.** Writes through a mapping leave the file's times alone, which was all that the command checked. And a fragment's checksums, its
share of the parity and its sending each read the mapping at another moment.

**Fix.** Comparing encodings is not enough: bytes that change and change back between the checksum and the sending pass the node's check
with wrong parity. Only a copy closes that, and copying for every caller would undo the put without a copy. So a piece may say `may_change`,
which the command sets for mapped files, and each of its fragments is copied once before it is encoded. The command then seals by repeating
the put, which compares the file's digest with the stored one.

**Test.** `test_k03_mapped_write_breaks_parity`, and `ChangingBytes.*`.

**Cost.** `sluice put` copies a file through scratch memory, a fragment at a time, and reads it a second time before it seals. The library's
puts are unchanged.
