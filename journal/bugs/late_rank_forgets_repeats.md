# Running ahead made the ledger forget steps that late ranks would repeat

**Found by:** a model, testing at scale.

**How it showed:** 128 of 4,096 ranks died, and the rest ran ahead. Restarted, the 128 got `already_freed` for a step that was freed only two steps
before.

**Cause:** Any refusal of a backlog made the ledger forget freed steps, of all streams, also when the refusal was the limit on running ahead, which
they do not count towards.

**Fix:** A backlog forgets nothing in vain, and nothing of a stream with late ranks. Nor does another stream's release, while the ledger is within its
budget. A stream's oldest step may still forget them, last of all.

That first fix passed its tests, but the script that had found the bug still failed, in 9 of 9 runs. It took a rank for late only once three steps were
unfinished, or a timeout had passed, and with 4,096 ranks the very first step ahead made the ledger forget. Now a stream has late ranks as soon as some have
sealed its first unfinished step, and the step after that borrows memory instead.

**Test:** `Promise.NorDoesASecondStepForgetWhatALateRankMayRepeat` and `LateRank.*` in `tests/unit/core/promise_test.cpp`.

**Cost:** While a stream has late ranks, its last three freed steps keep about 0.1 KiB a rank each that a backlog could have had.
