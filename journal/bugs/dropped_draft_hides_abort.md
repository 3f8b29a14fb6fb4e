# dropped_draft_hides_abort

**Found by** the simulator, as a stall at a full ledger. That was only the consequence: a restarted rank never got past an aborted step, and the other ran ahead.

**How it showed.** The rank had dropped a draft. Its puts of each array then got `aborted`, but its seal got `cancelled` for ever, with advice to repeat those puts.
No release had this.

**Cause.** A draft's small adds share one [note of a failed put](seal_passes_failed_sealing_put.md). A refusal clears a note only if that one put repeats all of it.

**Fix.** A blocking put that finds its step aborted or freed clears all the step's notes, since no seal can then leave a hole. To clear them box by box after any
refusal would let a put with one wrong piece excuse its sound ones.

**Cost.** None.

**Test.** `test_a_dropped_draft_does_not_hide_an_abort`.
