# program_takes_scripts_steps

**Fixed.** **Found by** a model, going through the known issues.

**How it showed.** A script and a program read as one consumer. The script misses the steps that the program has released, and ends cleanly.

**Cause.** Each of a script's commands is a new reader.

**Why it stayed in 0.5.0.** The program is told if the script reads and releases a step between two of its calls. So both are silent only if all of the program's calls lie between two of the script's releases. Those are the calls of a script that hands its consumer to a program, and then goes on. Each step has then been opened and released by that consumer, in order.

Another model proposed to name a script after its job or its parent process. That was weighed against such a script, and not built:

| Name | Verdict |
|---|---|
| The parent process | `timeout`, `xargs` or a pipe gives each command another. And a program that the script runs has the same parent as one that a job script starts beside it by mistake |
| The job | Likewise within one job, and outside any there is no name |
| The job, to tell only of programs in other jobs | It would catch that part. It would also stop a script that hands over with `sbatch --wait`, or whose operator has dealt with a step by hand. It needs a name in every release, which clients of 0.4.0 do not send, and a way for the script to go on |

**Fix.** The two histories do look alike, so the script is told in both, and one that handed over on purpose says so with `sluice confirm`. It needs no name. See [the decision](../readers-sizes.md#one-owner).

**What the first fix broke.** A loop that takes a step's number from `sluice next`, and runs a program that opens and releases that step, was fenced on its second turn, though it lacked nothing. So a step notes that a script has opened it. Its note that some reader had dropped it would not do, since a program that was restarted leaves that too.

**Tests.** `test_program_takes_scripts_steps`, `test_a_script_may_run_a_program_on_each_step`, and `test_a_script_may_hand_its_consumer_to_a_program_and_go_on`, which now confirms.
