# started_puts_copy_the_whole_step

**Found by** a model, testing 0.6.0.

**How it showed.** A step of 250 MiB in started puts of 200 KB took 235 MiB more of the rank's memory.

**Cause.** Each was copied into a bundle, and nothing counted the bundles that waited.

**Fix.** A bundle of started puts borrows its callers' memory, which they must leave alone anyway. Only the batch that is being sent has a copy, of at most 4 MiB. A count of bundled bytes would have sent all later puts the slower way, one call each.

**Test.** `test_started_puts_copy_the_whole_step`.

**Cost.** None: it saves a copy.
