# adios_blocks_vanish_after_outage

Also reported as `adios_blocks_empty_after_outage`.

**Found by** a model, following up a block's `Count` that threw after `EndStep`.

**How it showed.** A `BlocksInfo` that threw in an outage gave no blocks when it was repeated.

**Cause.** The engine cached its description before it had read the blocks.

**Fix.** It reads them first. Once read, they also last past `EndStep`, as with BP5.

**Test.** `test_adios_blocks_vanish_after_outage`.

**Cost.** None.
