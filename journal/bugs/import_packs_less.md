# import_packs_less

**Open.** Nothing is lost: the import waits for room, or exits with 75, and goes on once consumers have released steps.

**Found by** a model, testing packing.

**How it shows.** Four ranks filled five nodes with 890 packed steps of ocean temperature. An identical cluster took 884 of them from the export.

**Cause.** An import puts the export's chunks, and not the ranks' tiles, so the codec sees other rows. Of 49 pairs of a real field and a decomposition, the imported step took from 0.13 to 1.13
times the room. The worst were tiles of three-dimensional fields: 1.09 without loss, and 1.13 at 12 bits. The test's tiles differ in magnitude, and take 1.8 times as much.

**What would fix it.** The import would have to cut as the ranks did, which an export does not record, and which would bring back their many small puts. The reserve for a lost host is no
way out, since in a large cluster it is under 1%. Neither was built.

**Test.** `test_import_packs_less` in tests/bugs/export/test_full_clusters.py, which is expected to fail.

**Review.** Another model sees a fix left to try. The export could record the width of the ranks' tiles, and the import pack by that width within its large puts.
