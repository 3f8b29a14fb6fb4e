# monitors_of_finished_members_stop_the_next

**Fixed.** **Found by** a model, testing the limits.

**How it showed.** An ensemble's members ran in turn, each with a monitor that was down. Each closed stream kept its last step for that, and the fifth
member got `backpressure` for good.

**Cause.** `SkipInAnyStream` spared one step of each stream, since its window has a place for it. A closed stream has no window.

**Fix.** When no stream has more than one to give, those that are closed or have no live writer give their last, the oldest stream first. A member
that has detached or crashed is of the same kind, since a stream that has a step never gives up its claim.

**Test.** `test_monitors_of_finished_members_stop_the_next`.

**Cost.** A script has no live writer between its commands, so its monitor may skip its newest step while another stream waits for room.
