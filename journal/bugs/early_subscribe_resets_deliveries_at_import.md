# early_subscribe_resets_deliveries_at_import

**Found by** a model, testing consumer groups.

**How it showed.** A step that four workers had dropped came back as delivery 2.

**Cause.** A group that was subscribed before the import did not become one of workers, so the count had no place.

**Fix.** It does now.

**Test.** `test_early_subscribe_resets_deliveries_at_import`.

**Cost.** None.
