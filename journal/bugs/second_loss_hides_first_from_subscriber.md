# second_loss_hides_first_from_subscriber

**Found by** a model, testing the core.

**How it showed.** Two reboots each lost steps. A group that then subscribed from step 0 was told only of the second loss, and took the
first steps for unused numbers.

**Cause.** A stream has one loss, and a new one replaces an old one of which all present groups know. The old one lived on among the gaps,
at which a new subscription did not look.

**Fix.** A new group's loss begins at the first gap from its first step on. To refuse the subscription would have stopped programs that work
today.

**Test.** tests/bugs/nodes/test_second_loss_hides_first_from_subscriber.py.

**Cost.** None.
