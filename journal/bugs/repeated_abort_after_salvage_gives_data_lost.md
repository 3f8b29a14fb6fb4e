# repeated_abort_after_salvage_gives_data_lost

**Fixed.** Nothing was lost. The abort had taken effect, and only its answer was wrong.

**Found by** the history checker, in about one run of `history.disasters` in seven while the nodes' control threads were held up on purpose. A model, testing recovery, then showed it with two commands.

**How it showed.** All hosts rebooted, and a durable step was kept. Before the stream was rewound, the step was aborted twice. The second abort gave `data_lost`.
A client repeats a call by itself when it moves to another gateway, so one call was enough.

**Cause.** After a salvage, a stream refuses all that writes until it is rewound. `MayPrecedeRewind` excepts what ends the kept steps, but it asked only whether the step was still live. The first abort had just changed that.

**The missing rule.** A command that is let through must also be let through once it has taken effect.

**Fix.** An abort passes if its step is live or freed. A retirement had the same mistake when it freed the last kept step, and now passes if that consumer is already retired. The rewind and an import's puts were already safe to repeat.

**Cost.** None. An abort of a step that was freed long before the reboot now succeeds too, as it does at any other time.

**Tests.** `test_repeated_abort_after_salvage_gives_data_lost` and `test_a_retirement_after_a_salvage_can_be_repeated`. Both fail on 0.4.0.
