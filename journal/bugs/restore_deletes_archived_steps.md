# restore_deletes_archived_steps

**Fixed. It lost data.**

**Found by** a model, testing the archive.

**How it shows.** The archive had steps 0 to 7, and the backup 0 to 3. After a reboot, `import --restore` rewound to 0, so the archive deleted all eight and got
four back.

**Cause.** A restore's rewind looked like a model's.

**Fix.** The record gives each rewind's kind, and a restore's removes nothing. Restored steps match their rows by fingerprint. A model that then puts an
archived number again with no rewind needs `--replace`. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_restore_deletes_archived_steps.py`.
