# part_overwrites_chunk_that_it_cannot_see

**Fixed. It lost data.** It was also reported as `archive_part_on_nfs_overwrites_a_chunk`.

**Found by** a model, testing the archive.

**How it shows.** Part 1 found no file for a chunk, part 0 then made it, and part 1 later renamed a new one over it. Released steps became NaN.

**Cause.** A missing name was taken to mean that no earlier row had values. NFS remembers a missing name for up to a minute.

**Fix.** The order says which chunks must exist, from the log. A part opens those with `O_CREAT`, which goes to the server. If the file is missing indeed, as
after a purge, the archive stops with exit code 6. Publishing by `link` would have needed hard links, and would not notice a purge. See [Which rows of an
archive stand](../archive-rows-that-stand.md).

**The price.** One more open for each chunk that grows. All parts must be of one release.

**Tests.** `tests/bugs/archive/test_part_overwrites_chunk_that_it_cannot_see.py` and `tests/bugs/archive/test_archive_part_on_nfs_overwrites_a_chunk.py`.
