# fixed_put_to_sealed_step_is_dropped

**Found by** a model, testing 0.6.0.

**How it showed.** An unsealing put of a fixed array to a step that its rank had sealed succeeded, and so did the close. Readers got the fill value, or the old values.

**Cause.** The client left the comparison to a repeat of the seal, and nothing made that come.

**Fix.** The ledger lists the hash and cells of the rank's fixed puts. Once the writer's part has as many cells it must match, or the put gets `conflict`. Until then the writer owes the seal, and its close or detach gets `cancelled`. [Fixed parts](../fixed-parts.md).

**Test.** `test_fixed_put_to_sealed_step_is_dropped`.

**Cost.** 30 bytes of ledger for each put with fixed pieces. In a step of 0.6.0, or one whose catalog has been away, only the close fails.
