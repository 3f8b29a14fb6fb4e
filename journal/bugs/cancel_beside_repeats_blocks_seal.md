# cancel_beside_repeats_blocks_seal

**Found by** a model, testing 0.6.0.

**How it showed.** The seal got `cancelled` for ever, after about one cancel in a thousand.

**Cause.** A bundle's notes of earlier failures were cleared only once it had been woken, and the cancel came first.

**Fix.** The batch that saves a put settles it. [Fixed parts](../fixed-parts.md).

**Test.** `test_cancel_beside_repeats_blocks_seal`.

**Cost.** None.
