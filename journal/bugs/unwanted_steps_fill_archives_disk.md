# unwanted_steps_fill_archives_disk

**Found by** a model, testing [the fix that saves those steps](mistyped_every_frees_first_steps.md).

**How it showed.** A right `--every` filled a small disk with the steps before its first multiple. The archive exited, and the model waited.

**Cause.** Those steps were saved whole while the cluster was short of room, whatever `--arrays` said, and a full disk ended the archive.

**Fix.** Of a step that has every name in `--arrays`, only those arrays are saved, since no value of `--every` would have kept the others. If the disk
is full all the same, the archive says so, holds the step, and tries again every 30 s. It goes on as soon as the shortage passes. The saved steps are
deleted before the first multiple is written.

**Test.** `test_unwanted_steps_fill_archives_disk`, and the others in its file.

**Cost.** With room neither in the cluster nor on the disk, the model waits until the archive is given `--trust-filters`, as its message says. To go
on would free steps unsaved, and until the first multiple a right `--every` looks like a mistyped one.
