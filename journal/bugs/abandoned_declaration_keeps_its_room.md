# abandoned_declaration_keeps_its_room

**Found by** a model, testing room.

**How it showed.** Someone tried a size with `sluice declare`. A later job, whose reader keeps each step until it has the next, waited for ever at its second step.

**Cause.** Only a stream's oldest step could take an expired step's room, and that room ranked before every second step.

**Fix.** Any needed step takes it, and its window ranks after all floors and needed steps. It still keeps its room from backlogs, since the manual advises declaring early for that. See [the design](../needed-steps.md).

**Test.** `test_abandoned_declaration_keeps_its_room` in tests/bugs/room.

**Cost.** A step that was declared early and has expired may have to wait when its put comes.
