# relaunch_puts_grid_before_its_repeats

**Found by** drawn restarts within a step, under new names, with fixed arrays.

**How it showed.** A relaunch under a new name that put its grid first got `conflict` in an unsealed step.

**Cause.** A new run could add nothing before it had repeated the step's puts.

**Fix.** 0.6.0 left such an add of a draft to its seal, but a put would then be acknowledged without being saved. Now a put of fixed pieces alone may enter, and the step counts as mixed until one run has it all. [Fixed parts](../fixed-parts.md).

**Test.** `test_relaunch_puts_grid_before_its_repeats`.

**Cost.** A step that a wrong relaunch gave another grid must be rewound or aborted.
