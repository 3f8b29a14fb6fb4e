# dataset_drops_coordinates_again

**Found by** a model, testing the clients.

**How it showed.** A lone writer's Dataset was sealed without its coordinates, if the step was declared beforehand or
had several puts.

**Cause.** Only a single sealing put with a declaration brought them.

**Fix.** The writer remembers what a step's Datasets offered and what the program put itself, and the seal brings the
rest.

**Test.** `test_dataset_drops_coordinates_again`.

**Cost.** Without a declaration, such a seal first asks the cluster for it, even in `start_put`.
