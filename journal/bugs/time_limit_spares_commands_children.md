# time_limit_spares_commands_children

**Fixed.**

**Found by** a model, testing workers.

**How it showed.** A tool under `timeout` ran on after its step had been set aside.

**Cause.** `sluice work` killed only the command's process group.

**Fix.** With a time limit the worker adopts orphans, and kills those that came with this command. Making the command itself the subreaper would have given it children that it does not expect.

**The price.** What an earlier command left running is spared, but not a process that it orphans during this one.

**Test.** `test_time_limit_spares_commands_children`.
