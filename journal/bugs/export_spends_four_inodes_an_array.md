# export_spends_four_inodes_an_array

**Found by** a model, trying what other projects' users report of shared file systems.

**How it showed.** 30 steps of 200 arrays, 1.2 MB in all, took 24,095 inodes and as many syncs. Under a quota of two inodes an array, most steps were not saved.

**Cause.** In Zarr an array is a folder, two descriptions and a chunk, and an export had a group for each step.

**Fix.** If a step has more than 32 arrays under 1 MiB, each batch of those is one zip file, which is a Zarr store of its own. A step then takes five inodes
and one for each zip file. Chunks are compressed too, [as an archive's](../archive.md). A step's record says which layout it has, so earlier exports are read and mended as they are.

A step axis would have saved as much, and kept one group. But an export's steps come and go one by one, differ in their shapes, and are set aside at a rewind, all by renaming a folder.

**Test.** `test_export_spends_four_inodes_an_array` in tests/bugs/export.

**A wrong first layout.** The step's folder stayed a group of its large arrays. A program that followed 0.3.0's manual then saw 1 of 41 arrays, with no error. A folder with no `.zgroup`
would be passed over by whoever walks the stream. So its `.zgroup` now has a sentence for a version, which zarr-python 2 and 3 both refuse and quote.

**Cost.** A program that reads such a step must open `large` and the zip files. Earlier releases refuse the new exports.
