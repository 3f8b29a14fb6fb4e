# replaced_export_spoils_later_step

**Found by** a model, testing [the mark in an export's lock](second_export_publishes_empty_step.md).

**How it showed.** Where locks do not span hosts, an export was paused while it checked a saved step. The stream was rewound, the step was put anew,
and another host's export saved it and exited with 0. The first then went on, and wrote the old manifest over the new step's. The import exited with 6.

**Cause.** The mark was looked at before a step was published, but a step that has its name is mended in place.

**Fix.** Part 0 saves its steps behind the `Fence`. That leaves the drafts of single files alone, since a slow part may be saving the same ones.

**Test.** `test_replaced_export_spoils_later_step`.

**Cost.** Two reads of the mark for each file that part 0 writes. The other parts have [a fence of their own](paused_part_spoils_later_step.md).
