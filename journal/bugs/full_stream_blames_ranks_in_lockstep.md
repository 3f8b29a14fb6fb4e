# full_stream_blames_ranks_in_lockstep

**Found by** a model, testing writers.

**How it showed.** Rank 0 waited for room in a second stream, and rank 1 waited for rank 0. Readers were told to restart both.

**Cause.** A step was excused only if every missing rank was itself held up.

**Fix.** While any missing rank is held up, [time stands still](busy_stream_hides_dead_rank.md) for all that renew their leases. A rank that has sealed excuses nobody, so a hung rank whose step fills the cluster is still reported.

**Cost.** A hung rank with a live process goes unreported for as long as another missing rank is held up. The two cannot be told apart.

**Tests.** `test_full_stream_blames_ranks_in_lockstep` and `Ranks.ThatHangAreReportedThoughTheirStepHoldsTheOthersUp`.
