# put_of_dataset_drops_coordinates

**Found by** a model, testing the clients and connectors.

**How it showed.** A step was sealed with holes in place of its coordinates.

**Cause.** A Dataset's `items` leave them out.

**Fix.** The put adds the coordinates that its declaration names. Without a declaration, it refuses a Dataset that has
any.

**Test.** `test_put_of_dataset_drops_coordinates`.

**Cost.** None.
