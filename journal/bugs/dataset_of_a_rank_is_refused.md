# dataset_of_a_rank_is_refused

**Found by** a model, testing the fixes of the clients and the archive.

**How it showed.** A rank's put of a Dataset with a `start` raised, where 0.4.0 had taken it.

**Cause.** The first fix of [put_of_dataset_drops_coordinates](put_of_dataset_drops_coordinates.md) added the
coordinates to every put.

**Fix.** They are added only to a put that is the whole of its step. A decoded time is refused there, with advice.

**Test.** `test_dataset_of_a_rank_is_refused`.

**Cost.** None.
