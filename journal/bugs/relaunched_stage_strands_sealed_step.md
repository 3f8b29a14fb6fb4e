# relaunched_stage_strands_sealed_step

**Found by** a model, testing the clients.

**How it showed.** A stage of two ranks read, put and released. It lost a rank and was launched again. Both parts of its step were acknowledged and its input was freed, but the step never opened. No release had this.

**Cause.** A new run had to [repeat the dead one's puts](mistyped_rewind_mixes_two_runs.md). The rank that had finished had released its input, and could not.

**Fix.** A rank that goes on to a later step adopts the part that it had sealed. A run with other values would have put that step, and been refused, which ends all adoption for the step. An operator can also accept a rank's part, with an empty seal.

At first a close adopted too. But a rank may close after an error of its own, before it has put, and a mixed step then opened.

Taking a release in another stream as the sign was weighed. It would pass any model that reads its forcing and is restarted without a rewind.

The last step has no later one. Its rank now says at its close that it has run out of input: its client has read a stream to the end, from where an earlier reader had left off, and its last put did not fail. A rank that closes after an error has not come to that end. And a restarted model whose forcing has run out would not have put the step either.

**Cost.** Programs must be linked again. A step that [the stage's next input needs](relaunched_stage_awaits_own_output.md) still waits.

**Tests.** `test_relaunched_stage_strands_sealed_step` and `test_only_a_close_at_the_end_of_input_adopts`.
