# import_tiles_too_large

**Found by** a model, testing export.

**How it showed.** A step of tiles, with land left out, took about 70% of a cluster. Its import filled an identical one, and never ended.

**Cause.** Any chunk with more than 64 boxes was put as a flat index list, whose table takes a byte or more for each element.

**Fix.** An export records [how the step was put](../holes-in-exports.md), and an import puts it likewise: boxes as boxes, and lists along their own axes.

**Tests.** `test_import_tiles_too_large` and `test_lists_with_holes_come_back_as_they_were`.

**Cost.** An export of 0.2.0 does not say how a step was put. Its chunks still go as flat lists if the array has more than 4,096 boxes.
