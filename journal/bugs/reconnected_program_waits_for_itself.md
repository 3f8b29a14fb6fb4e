# reconnected_program_waits_for_itself

**Found by** a model, testing the fixes of puts. No release had this.

**How it showed.** An unnamed program reconnected within a step while it still held its old writer. Its put waited for its whole timeout, and was told to end its own process.

**Cause.** An unnamed run is [one client](two_clients_of_one_process_mix_a_step.md), and a writer that is held may be that of a live copy.

**Fix.** In part. A writer has ended if its program closed the client after its last put, then connected anew, and opens the same rank unnamed. The close alone proves nothing, since handles may be freed in any order, and a copy may go on putting through a writer whose client is closed. **It stays open** for a program that keeps both the client and the writer, and for C++, whose clients have no close. Those make the very calls of two copies in one process, whose step must not mix. The message says to detach the old writer.

**Test.** [test_reconnected_program_waits_for_itself.py](../../tests/bugs/puts/test_reconnected_program_waits_for_itself.py), whose second test is expected to fail.

**Cost.** None.
