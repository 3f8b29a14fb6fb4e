# One check before deleting

The manual said that no command deletes an unreleased step without `--discard`. Testers broke that in more than a dozen ways. `down`, `up`,
`node` and `init` each judged for itself, and each took something that it could not see for something that was not there: a missing folder, an
unreadable record, a cluster that it had not asked. Options that are not said to have been tried were rejected by reasoning.

## The rule

A command describes what it would give up as a `Stake`: node folders, data folders, or the key. [`Examine`](../src/launch/safeguard.h) asks the
cluster, and a quorum's answer is final. Otherwise it merges the files of the stake with the ledgers of the nodes beside it, and the highest index
wins. What it cannot see is a doubt, which counts as steps.

| Choice | Instead of | Why |
|---|---|---|
| Any member is needed while any step is unreleased | Only nodes that have fragments | A salvage keeps nothing if more disks are gone than the parity covers, empty ones included |
| Read the peers' ledgers | Always reading the node's own copy | A non-voter's copy is from its joining |
| A lone, killed node with no log is a doubt | Having non-voters refresh their copies | Every eviction would then wait for every node's disk, or the copy could still be behind |
| Missing flash is no doubt of its own for `down` | Refusing whenever it is missing | A step that no copy of the ledger names cannot be recovered anyway, and purged scratch is common |
| A new run writes `arrival.json`, and deletes after its founding | Each node deleting after its own check | A refusal on one host must not cost the others their files. And no check now races with another node's deleting |
| A record counts as a clean stop only if the ledger advanced, or the last one did | Reading the log and arena again at each stop | It costs nothing, and keeps the doubt that a kill left |

## Flash that is missing at the start

Refusing to start is simplest, but a salvage waits for every node, so one dead device would keep all steps from being read. Starting with a new
folder is what lost the steps. So the node starts with a directory that fails until the folder is back.

That alone would leave a node whose scratch disk is wiped at every boot without flash for ever. I first meant to record the inode of the
`--flash-dir`, to tell an emptied device from an unmounted one. A reformatted device, a folder that was only renamed and a copy to a new disk
would each have been judged wrongly. The check already answers the question that matters, which is whether a step needs what is missing. If none does,
or the running cluster's parity covers it, the node makes a new folder.

## What the table found

`test_no_command_loses_a_step_without_discard` runs `down`, a new run, `init --force`, `up` and `clean` against eleven states of a folder, and then
reads the steps. The scripts of all nineteen worst bugs passed by then, and one state still failed. With the nodes' folders
deleted and their memory intact, `init --force` replaced the key, since only `down` looked for memory that no folder led to. And the record of a
node that had merely come to a meeting counted as a member's word. Both went into the check.
