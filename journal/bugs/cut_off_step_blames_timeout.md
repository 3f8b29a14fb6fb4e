# cut_off_step_blames_timeout

**Fixed.** Only messages were wrong. **Found by** a model, in [a newcomer's trial](../newcomer-trial.md).

**How it showed.** A step was unfinished when its stream was rewound to a later one. Readers heard that a rank had missed the fill timeout, and they and `status` advised restarting it.
No timeout had passed, and the restarted rank's put got `conflict`.

**Cause.** A rewind marks such a step as expired, and both messages took that for a timeout.

**Fix.** If the step's attempt is older than its stream's, both name the rewind, and advise doing without the step or rewinding to it. Error codes and `--json` are as they were.

**See also** [reader_waits_for_cut_off_step](reader_waits_for_cut_off_step.md).

**Test.** `test_cut_off_step_blames_timeout` in tests/bugs/streams.
