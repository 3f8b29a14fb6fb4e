# two_clients_of_one_process_mix_a_step

**Found by** a model, testing 0.6.0.

**How it showed.** Two unnamed copies of a model in one process filled one step together, and a reader got half of each.

**Cause.** An unnamed run was a process.

**Fix.** It is a client. A lone program that reconnects inherits its step as a restarted process does, once its earlier writer has gone. Copies that share one client make the calls of one model with two threads, so they stay one run.

**Test.** `test_two_clients_of_one_process_mix_a_step`.

**Cost.** A program that fills a step through several clients must name its run, which the refusal says.
