# get_writes_into_own_draft

**Found by** a model, testing the operator's commands.

**How it showed.** `sluice get -o FILE -o /dev/fd/3`, with descriptor 3 not passed on, exited with 0 and wrote both outputs into FILE.

**Cause.** Descriptor 3 was by then the command's own draft.

**Fix.** Everything that the command opens closes on exec, and nothing that it inherits does, so that flag tells them apart. The copy of a
named descriptor lacked the flag, which gave the same fault with `-o - -o /dev/fd/3`, and has it now. `put` checks its inputs in the same
way.

**Test.** `test_get_writes_into_own_draft`.

**Cost.** None.
