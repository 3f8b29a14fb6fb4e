# adios_blocks_renumbered

**Found by** a model, testing the connectors.

**How it showed.** A rank put four tiles, two of them empty and with the same start. Readers saw three blocks, and block 2 had tile 3's
data.

**Cause.** A put erased earlier blocks with an equal box, and all but the lowest rank's block were erased if they covered the whole array,
as every block of an array of length 0 does.

**Fix.** Every put of an array stays in the list of blocks, and one that is replaced or repeated is only not sent. Selecting a block that
its rank put again is refused, since BP5 would give the earlier bytes. So is a block above 0 of a global value, which gave the lowest rank's
value.

**Test.** `test_adios_blocks_renumbered`, in tests/bugs/adios.

**Cost.** An array that all ranks put whole lists a block for each, as with BP5.

The test once failed because BP5 gave the first of two blocks with one box. Its reader's threads race for overlapping blocks: of 3,000 gets,
394 gave the first and 2,606 the last. With `Threads=1` all 3,000 gave the last, as the plugin does, so the test compares with that.
