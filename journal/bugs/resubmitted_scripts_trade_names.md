# resubmitted_scripts_trade_names

**Found by** a model, testing runs' names before 0.6.0.

**How it shows.** Each rank has a script of puts, which goes on from its own last put. They are launched again under a new name. The script that is behind is refused,
and told the first name. But the one that is ahead has begun later steps under the second, so a launch under the first name is refused in turn.

**Cause.** A program's rank may not go past a step that it owes. [A script may](../named-writers.md), since the tasks of an array may each fill a step of their own.

**Options.** These were weighed by reading. Refusing the script would make an array's tasks wait for each other. Refusing it only once the step is overdue would let one dead task stop all later ones.

**Fix.** Neither is needed if the operator says which runs are one. A script whose own run has begun a later step is told a joint name, such as
`runs:first|second`. That stands for each of those runs in the steps that they began, and for no other. It does in one launch what following both refusals did.

**Cost.** A name that begins with `runs:` has this meaning for scripts. If the names are too long together, the refusal gives only the step's own.

**Tests.** `test_resubmitted_scripts_trade_names`.
