# freed_variable_hangs_pool

**Found by** a model, testing the connectors.

**How it showed.** A variable whose step was freed before a `multiprocessing` worker unpickled it killed the worker, and the task was never answered.

**Cause.** Unpickling connected and opened the step, so its errors came from `pickle.loads`.

**Fix.** The array's description is pickled too, and the step is opened at the first read. A step that is no longer there is not waited for: after a rewind the read raises `RewoundError`, where it waited out its timeout.

**Test.** `test_freed_variable_hangs_pool` and `test_a_rewound_variable_says_so_at_once`.

**Cost.** A pickle holds its array's attributes. A worker makes one more request for each step.
