# mistyped_filter_frees_every_step

**Fixed. It lost data.**

**Found by** a model, testing the archive.

**How it shows.** With `--every 10` on steps 1, 11, 21 and so on, the archive freed them all, wrote nothing and exited with 0.

**Cause.** Only `--arrays` spared steps, and only for one second of silence. The subscription's own `every` freed steps before the archive saw them.

**Fix.** The archive subscribes to every step, and holds them, until a multiple has come. It yields to a model that waits for room only while the stream has not
passed a multiple. An empty folder at the stream's end is a failure. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** A model that rightly skips the first multiple may have to wait for room, unless `--trust-filters` is given.

**Tests.** `tests/bugs/archive/test_mistyped_filter_frees_every_step.py`.
