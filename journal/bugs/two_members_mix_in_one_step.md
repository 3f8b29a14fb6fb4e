# two_members_mix_in_one_step

**Found by** a model, trying what sites report of other staging services.

**How it showed.** Two live copies of a model, of two ranks each, used one stream name. Rank 0 of one and rank 1 of the other put first. Both were acknowledged, and the reader got `[1 1 1 1 2 2 2 2]`.

**Cause.** Any writer of a rank could put, and a step did not know whose its puts were.

**Fix.** [A rank has one owner, and a step one run](../one-owner-and-one-run.md).

**Tests.** `test_two_runs_of_one_stream.py` in tests/bugs/streams, and `Runs.NeverShareAStep`, which draws the order of two copies' calls while nodes fail.
