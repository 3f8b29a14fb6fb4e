# repeated_import_releases_for_new_subscription

**Found by** a model, testing export and import.

**How it showed.** A group left and subscribed again from the oldest step. A repeated import then released steps for it.

**Cause.** Exported releases were matched to a subscriber by its name and size.

**Fix.** A subscription notes that an earlier one has had its name, and then takes no exported release. Comparing its
age with the step's was not enough: an interrupted import declares the remaining steps after the new subscription.

**Test.** `test_repeated_import_releases_for_new_subscription`.

**Cost.** One byte for each subscription. Past 256 names in one stream, a new group may count as one that has rejoined,
and get steps again.
