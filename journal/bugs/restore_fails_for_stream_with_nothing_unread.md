# restore_fails_for_stream_with_nothing_unread

**Found by** a model, testing backup and upgrade.

**How it showed.** After a reboot, a restore exited with 6 for a stream whose consumers had read every step, and did not rewind it.

**Cause.** A restore rewound to the first missing step. With none it gave up, and the salvage's `data_lost` stood.

**Fix.** It then rewinds to the stream's end, or to the folder's if the disks lack the last releases. The stream still doubts what may have
followed, so consumers are told if the model goes on at a later step. A stranger's folder rewinds nothing.

**Test.** tests/bugs/nodes/test_restore_fails_for_stream_with_nothing_unread.py.

**Cost.** None.
