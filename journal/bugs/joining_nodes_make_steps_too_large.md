# joining_nodes_make_steps_too_large

**Found by** a model, testing room.

**How it showed.** Two nodes of 64 MiB joined six of 128 MiB. The room fell by half, and a running model got `too_large`.

**Cause.** Stripes widened with every host, unless the room fell under a quarter. A wide stripe needs the small hosts, so all hosts counted as small.

**Fix.** Stripes take the widest width that holds within a sixteenth of the most data after a loss. See [the design](../needed-steps.md).

**Test.** Both tests of tests/bugs/room/test_joining_nodes_make_steps_too_large.py.

**Cost.** Uneven clusters send and spill more parity.
