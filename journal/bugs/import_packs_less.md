# import_packs_less

**Open.** Nothing is lost: the import waits for room, or exits with 75, and goes on once consumers have released steps.

**Found by** a model, testing packing.

**How it shows.** Four ranks filled five nodes with 890 packed steps of ocean temperature. An identical cluster took 884 of them from the export.

**Cause.** An import puts the export's chunks, and not the ranks' tiles, so the codec sees other rows. Of 49 pairs of a real field and a decomposition, the imported step took from 0.13 to 1.13
times the room. The worst were tiles of three-dimensional fields: 1.09 without loss, and 1.13 at 12 bits. The test's tiles differ in magnitude, and take 1.8 times as much.

**What would fix it.** The import would have to cut as the ranks did, which an export does not record, and which would bring back their many small puts. The reserve for a lost host is no
way out, since in a large cluster it is under 1%. Neither was built.

**Test.** `test_import_packs_less` in tests/bugs/export/test_full_clusters.py, which is expected to fail.

**What was tried.** Another model proposed to record the width of the ranks' tiles, and to pack by that width within the import's large puts. The
test's field was put in each of these ways:

| Put | Bytes in memory |
|---|---|
| By its eight ranks | 1,341,952 |
| Whole, as an import does | 2,444,800 |
| The same bytes, packed by the tiles' width | 2,548,480 |
| One put, with its bytes in the order of the tiles | 1,407,488 |

The width alone makes it worse. It only says where an element's neighbours are, and each block still mixes all tiles. Only another order of bytes
helps, and the ledger can describe that only by a box for each tile, which is [what filled it](import_of_tiles_fills_ledger.md). Even that leaves the
step 5% larger.
