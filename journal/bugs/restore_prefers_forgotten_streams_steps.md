# restore_prefers_forgotten_streams_steps

**Fixed. It gave wrong values.**

**Found by** a model, testing export.

**How it shows.** A name was forgotten and used again, with one backup folder. A restore put the old stream's rewound steps in place of the new one's.

**Cause.** The index could not tell the two streams apart.

**Fix.** The index has the stream's life, and an export refuses another life while the folder has steps of the first. For older folders, a rewound step takes
the place of a saved one only with `--of-attempt`.

**The price.** One more call for each exported stream that has steps.

**Tests.** `tests/bugs/backup/test_restore_prefers_forgotten_streams_steps.py`.
