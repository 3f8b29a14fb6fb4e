# program_takes_scripts_steps

**Open.** **Found by** a model, going through the known issues.

**How it showed.** A script and a program read as one consumer. The script misses the steps that the program has released, and ends cleanly.

**Cause.** Each of a script's commands is a new reader.

**Why it stays.** These are the calls of one consumer that is a script, then a program, and then a script again. A command keeps nothing by which it could tell that it goes on from the first. The program is told, if the two take turns.

**What to do.** Give each reader a group of its own.

**Test.** `test_program_takes_scripts_steps`, which is expected to fail.

**Review.** Another model sees a fix left to try. A reading command could be named after its job or its parent process, as a writing one is after its job. A script that returns after another reader's release could then be told, as a program is.
