# One codec for everything, and XXH3 for blocks

Since then, the fields of the ledger's main records have numbered tags: see [formats](../docs/formats.md).

**Problem.** Messages, log entries and snapshots need an encoding, and blocks need a checksum that can also tell a retry from a
conflict.

**Choice.** One codec that walks plain structs, and XXH3.

The first plan was to use FlatBuffers and CRC32C. Neither alternative was
built, so this entry has reasons and no timings.

## Encoding

Commands are held as C++ values by the ledger, and the ledger's whole state must become a snapshot.
With FlatBuffers each of those types would be defined twice, with conversions between, and zero-copy
reading gains nothing on messages of 50 bytes whose payload travels outside them. cereal was the other
candidate; its binary archive resizes a container to whatever length the input claims.

`base/codec.h` walks any aggregate with Boost.PFR, so a message is just a struct. It checks each length
against the bytes that remain. The price is that a struct's field order is the format, with no
optional evolution: a change needs a new version, and golden encodings in the tests notice one that
forgets.

## Checksums

The block checksums have a second job. A put's digest is a hash of them, and decides whether a retry
has the same bytes or is a conflict. CRC32C is linear: a 4 KiB record that ends in its own CRC32C has
the same CRC whatever it holds, so a file of such records could be "retried" with other contents and
be acknowledged. Hashing the payload a second time would have cost a pass over every byte. XXH3-64
does both jobs in one pass, for 8 bytes a block instead of 4.
