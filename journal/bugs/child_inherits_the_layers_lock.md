# child_inherits_the_layers_lock

**Fixed.**

**Found by** a model, testing threads and forks.

**How it showed.** A child that was forked during another thread's `nc_sync` hung in `nc_open`.

**Cause.** It inherited the layer's mutex, locked.

**Fix.** A forked child gets a new one.

**The price.** None.

**Test.** `test_child_inherits_the_layers_lock`.
