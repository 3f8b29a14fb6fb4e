# import_ignores_narrower_subscription

**Found by** a model, testing export and import.

**How it showed.** A group that subscribed with `--every 2` before the import still got the odd steps.

**Cause.** The import kept every step that the group had held, whether or not it had begun it.

**Fix.** It keeps what a change of terms after the import would keep. Exports already said whether a group had opened a
step, so they needed no new field.

**Test.** `test_import_ignores_narrower_subscription`.

**Cost.** None.
