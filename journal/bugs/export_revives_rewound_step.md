# export_revives_rewound_step

**Found by** a model, testing backup and upgrade.

**How it showed.** Steps were exported, rewound, put anew and lost in a reboot. A repeated export exited with 0, and its import served the rewound
attempt.

**Cause.** A saved step was kept whenever the cluster called its number lost.

**Fix.** Each entry has its attempt, and is dropped if a later rewind covers it. The loss is then reported like any other.

**Test.** `test_export_revives_rewound_step` in tests/bugs/export.

**Cost.** None.
