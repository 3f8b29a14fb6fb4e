# restarted_holder_holds_nothing

**Found by** a model, testing the operator's commands.

**How it showed.** `discard-on-exit` was killed and run again beside a running node. It held nothing, and said nothing, so a restart of the nodes lost
their data.

**Cause.** The arena's only name was a link to the dead holder's descriptor.

**Fix.** A new holder opens the arena through the node's own descriptor.

**Test.** `test_restarted_holder_holds_nothing`.

**Cost.** None.
