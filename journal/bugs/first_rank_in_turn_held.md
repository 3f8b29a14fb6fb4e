# first_rank_in_turn_held

**How it showed.** Two processes took turns to put a step of over half of memory and then a smaller one. The first was held at the second step for good.

**Cause.** Ranks that had sealed a step were held in case the late ones made small puts. Here the late one was waiting for its turn.

**Fix.** No rank is held for another. A program whose late rank does make small puts declares `puts_per_rank`, or is told to. See [windows](../windows.md).

**Tests.** `test_first_rank_in_turn_held`, and for the other program `test_declared_small_puts_have_their_room` and `test_unforeseen_small_puts_are_told_what_to_declare`.
