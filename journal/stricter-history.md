# Making the history check strict again

**Problem.** Several of its rules and workloads had been eased after a failing run, and some of those runs were bugs. It had partitions only on separate
machines, and never rebooted the hosts just after fragments on flash had moved.

**Choice.** Each rule was put back and run at least ten times, at a load of 30 to 130 on 32 cores. An excuse stays only where the manual gives it.

| Eased | Now | What putting it back showed |
|---|---|---|
| Any stall of 0.1 s started a wait afresh, so a loaded machine excused everything | A stall takes off its own time, and at most 10 s | Nothing |
| Any trouble in the cluster excused `producer_lost` | Only a pause, a stall of over 0.5 s or a cut network does | Nothing |
| Scripts were not judged once every disk had been emptied | They are | [A release freed a new step unread](bugs/release_after_wipe_frees_unread.md), in the first run of 100 s |
| A rewind might be told twice across any reboot | Only if disks were lost too | Nothing |
| A close excused a missing `data_lost`, even its own after the reboot | Only of disasters that it may precede | Nothing |
| The restarter read steps when its put found no room | It only puts again | Nothing, now that [a gap no longer shuts out flash](bugs/k29_gap_shuts_out_flash.md) |
| The largest step had shrunk by a seventh | It has its old size | Nothing, on three nodes too |
| Any earlier open that timed out excused a refused give-up | Only one that can have waited for that step | Nothing |

| Still excused | Why |
|---|---|
| A second reboot before the rewind needs no second `data_lost` | [It costs the stream nothing](reboots.md#a-second-reboot-that-is-no-news) |
| After every disk is emptied, a script of attempt 0 may put, and its release of an old step may fail as undeclared | The new founding cannot tell it from a new stream. Its readers must still get `data_lost` |
| In the simulator, a handle from before a salvage may get `data_lost` for a kept step that was rewound or freed since | The ledger no longer has the step, so it cannot tell kept from lost. Without the excuse 1 seed in 2,000 fails |

## Partitions on one machine

The nodes of `sluice up` share an address, and a packet filter cannot tell their processes apart. So `--faults partitions` starts each node itself, in a
network namespace behind a router, as the tests of reported bugs do. The ranks get three more. The status is asked for from the router, which is never cut
off, so each cut is written to the record and counts as trouble. It broke no rule in over 20 runs of 40 s, and nor did reboots after drains, pauses and repairs.

One longer run on three hosts broke `steps_are_stored_once`: with a host cut off for most of the time, most steps were rightly mirrored on the other two. That rule
takes the median to leave such steps out, so it is not applied under partitions.
