# paused_archive_deletes_successors_chunk

**Found by** a model, reviewing the fence.

**How it showed.** Where locks do not span hosts, an archive that was paused just as it deleted a rewound chunk deleted
its successor's when it woke. Released rows then read as NaN.

**Cause.** Deleting goes by name, so no check before the call can guard it.

**Fix.** It moves the file to a folder of its own first, which its successor takes away. See [the
fence](../archive-rows-that-stand.md#the-fence).

**Test.** `test_paused_archive_deletes_successors_chunk`.

**Cost.** A rename for each deletion.
