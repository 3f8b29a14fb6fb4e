# misspelt_exemption_is_rounded

**Found by** a model, testing values and precision.

**How it showed.** With `KeepBits` set to `7, Depth:0`, the variable `depth` was rounded for good, and nothing was said.

**Cause.** Variables were looked up among the names, but names never among the variables.

**Fix.** Before the bare number rounds anything, every name that gets more bits than it must be a variable that some
rank has defined. Other names can cost no bits, and are not checked.

**Test.** `test_misspelt_exemption_is_rounded` and `test_an_exempt_variable_may_be_one_ranks`.

**Cost.** A program that defines an exempt variable late must define it earlier, or name the variables that are to be
rounded.
