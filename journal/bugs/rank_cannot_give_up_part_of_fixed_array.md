# rank_cannot_give_up_part_of_fixed_array

**Found by** a model, testing 0.6.0.

**How it showed.** After load balancing, the rank that gave a block up still brought it in its seals, and the step could never complete.

**Cause.** A writer forgot its pieces only when it was given one in a new place.

**Fix.** Whatever a step is given of an array, even an empty piece, replaces the part. [Fixed parts](../fixed-parts.md).

**Test.** `test_rank_cannot_give_up_part_of_fixed_array`.

**Cost.** A program that gave only some of its blocks again now gets `conflict`, unless another rank has the rest.
