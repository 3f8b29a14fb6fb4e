# import_of_tiles_fills_ledger

**Found by** a model, testing the fixes to export and to the commands.

**How it showed.** An equal cluster took back 2 of 6 steps whose 300 arrays were put in the same 2,400 tiles. The fix of
[import_tiles_too_large](import_tiles_too_large.md) caused it.

**Cause.** Boxes were put array by array, 4,096 pieces at a time. The ledger keeps a box once for the arrays that share it in one put, so the step had
90 times the records.

**Fix.** Arrays with the same boxes are batched place by place, and a put is cut between boxes.

**Test.** `test_import_of_tiles_fills_ledger`.

**Cost.** None.
