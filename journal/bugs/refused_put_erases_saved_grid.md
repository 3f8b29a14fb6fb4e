# refused_put_erases_saved_grid

**Found by** a model, testing 0.6.0.

**How it showed.** After a put of a wider part got `overlap`, the writer's seals lacked its saved part. With no complete step before, readers got fill values.

**Cause.** The new pieces replaced the old before the verdict.

**Fix.** Each call's pieces are kept apart, by step, and a refusal withdraws only those. [Fixed parts](../fixed-parts.md).

**Test.** `test_refused_put_erases_saved_grid`.

**Cost.** The old part's copy stays until the writer has sealed the step that replaced it.
