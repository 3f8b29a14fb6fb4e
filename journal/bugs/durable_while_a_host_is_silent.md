# durable_while_a_host_is_silent

**Found by** a model, testing the nodes and their recovery.

**How it showed.** For the 5 s before a destroyed host was declared dead, steps with no part on it stayed durable. A power cut with one more disk lost
then left only the loss of every step as a way on.

**Cause.** The status counted nodes that were dead or reported trouble, and not those that reported nothing.

**Fix.** A node that has not answered the survey counts as a lost disk.

**Test.** `test_durable_while_a_host_is_silent`.

**Cost.** A status that misses a slow node calls no step durable, as it already does not say "protected".
