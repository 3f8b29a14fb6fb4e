# mistyped_arrays_subscriber_ends_cleanly

**Found by** a model, trying the manual as a new user.

**How it showed.** A subscriber that had mistyped its array got no step and a clean end, while the steps were freed.

**Cause.** The end of a stream asked only whether the group was known.

**Fix.** A subscription notes whether steps have come, and whether any had its arrays. If none had, `not_yet` says so, and the end is `no_such_array`.

**Cost.** A subscriber to a rare array that never came gets that error too. Subscriptions that 0.4.0 made are not judged, since their past is unknown.

**Tests.** `test_mistyped_arrays_subscriber_ends_cleanly`.
