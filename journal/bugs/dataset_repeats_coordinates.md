# dataset_repeats_coordinates

**Found by** a model, testing the clients' fixes.

**How it showed.** A writer put two steps' coordinates itself, and then got `conflict` for the first step's Dataset.

**Cause.** It remembered only the last step that was put in parts, so the Dataset brought its coordinates again.

**Fix.** It remembers the last 1,024.

**Test.** `test_dataset_repeats_coordinates`.

**Cost.** None.
