# gained_rank_cannot_next

Also `grown_group_refused_by_next`.

**Found by** a model, testing the ledger's rules.

**How it showed.** A rank that its group had gained got `invalid_argument` from `Next`, while an older step was still held.

**Cause.** `Next` failed at the first step that lacked the rank.

**Fix.** It passes over such steps if any step has named the rank. A rank that none has named is still refused at once, since that is
usually a mistake.

**Test.** The scenario `consumers_may_change_along_a_stream`.

**Cost.** None. A gained rank that calls before its first step is declared is still refused.
