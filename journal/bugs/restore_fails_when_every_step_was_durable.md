# restore_fails_when_every_step_was_durable

**Found by** a model, testing the operator's tools.

**How it showed.** After a reboot that spared every unread step, a restore exited with 6, and did not rewind the stream.

**Cause.** A restore rewound to the first missing step. With none it gave up, and the salvage's `data_lost` stood.

**Fix.** It then rewinds to the stream's end, or to the folder's if the disks lack the last releases. The stream still doubts what may have
followed, so consumers are told if the model goes on at a later step. A stranger's folder rewinds nothing.

**Test.** tests/bugs/nodes/test_restore_fails_when_every_step_was_durable.py.

**Cost.** None.
