# paused_part_spoils_later_step

**Found by** a model, reading [the fix for part 0](replaced_export_spoils_later_step.md).

**How it showed.** Part 1 of an export was paused as it mended a saved step. The stream was rewound, and a later export saved another step of that
number. With the cluster gone, the part then wrote its old chunk into that, and the import exited with 6.

**Cause.** Only part 0 has the lock and its mark, and a step that has its name is mended in place.

**Fix.** The other parts mend behind a `Fence`, which holds while that very step is in the folder of its number.

**Test.** `test_paused_part_spoils_later_step`.

**Cost.** Two reads of the manifest for each file that they mend.
