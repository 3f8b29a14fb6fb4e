# relaunched_stage_strands_sealed_step

**Open** for a stream's last step. **Found by** a model, testing the clients.

**How it showed.** A stage of two ranks read, put and released. It lost a rank and was launched again. Both parts of its step were acknowledged and its input was freed, but the step never opened. No release had this.

**Cause.** A new run had to [repeat the dead one's puts](mistyped_rewind_mixes_two_runs.md). The rank that had finished had released its input, and could not.

**Fix.** A rank that goes on to a later step adopts the part that it had sealed. A run with other values would have put that step, and been refused, which ends all adoption for the step. An operator can also accept a rank's part, with an empty seal.

At first a close adopted too. But a rank may close after an error of its own, before it has put, and a mixed step then opened.

Taking a release in another stream as the sign was weighed. It would pass any model that reads its forcing and is restarted without a rewind.

The last step has no later one. For a while its rank adopted by closing at the end of its input. That [opened mixed steps](reading_settings_makes_close_adopt.md), and was undone.

**What stays.** The last step waits. So does one that the stage's [next input](relaunched_stage_awaits_own_output.md) needs. Give all launches one `$SLUICE_RUN`, or accept the part.

**Tests.** `test_a_rank_adopts_its_part_unless_it_has_other_values`, and `test_relaunched_stage_strands_sealed_step`, which is expected to fail.
