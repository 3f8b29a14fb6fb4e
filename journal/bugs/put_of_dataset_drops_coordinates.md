# put_of_dataset_drops_coordinates

**Found by** a model, testing the clients and connectors.

**How it showed.** A step was sealed with holes in place of its coordinates.

**Cause.** A Dataset's `items` leave them out.

**Fix.** A put that is the whole of its step adds the coordinates that its declaration names. Where several ranks or
puts make the step, the program must still put them itself.

**Test.** `test_put_of_dataset_drops_coordinates`.

**Cost.** None.
