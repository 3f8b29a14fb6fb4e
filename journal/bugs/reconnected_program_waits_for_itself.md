# reconnected_program_waits_for_itself

**Open.** **Found by** a model, testing the fixes of puts. No release had this.

**How it showed.** An unnamed program reconnected within a step while it still held its old writer. Its put waited for its whole timeout, and was told to end its own process.

**Cause.** An unnamed run is [one client](two_clients_of_one_process_mix_a_step.md), and a writer that is held may be that of a live copy.

**Why it stays.** Two copies in one process make the same calls. The program can free or detach its old writer, or name its run. The message now says to detach it.

**Test.** `test_reconnected_program_waits_for_itself`.
