# old_handle_makes_loop_skip_new_step

**Found by** a model, testing the clients.

**How it showed.** In Python, releasing a rewound step's old handle made a later loop pass over the new step of that
number that `next` had given.

**Cause.** `Holds.note` forgot the looks at a number, whatever their attempt.

**Fix.** It forgets only those at the very step.

**Test.** `test_old_handle_makes_loop_skip_new_step`.

**Cost.** None.
