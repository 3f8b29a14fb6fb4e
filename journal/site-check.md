# A site's first hour

**Problem.** Sluice has never met a real network card, so its figures tell a site little. A site needs to know how many nodes its model takes, what stall to expect, and which of its settings will bite.

**Choice.** `sluice check` runs on several hosts against a small running cluster, and times real steps. It finds three numbers: the stall of a tiny step, what one host sends alone, and what the nodes take together.
A step then stalls for the first, plus its bytes and their parity at the lesser of the hosts' and the nodes' rates.

| Option | Verdict |
|---|---|
| Bare sockets, as `bare_step` (on paper) | Needs no cluster, but leaves out checksums, parity and the ledger, which set the rate on a fast card |
| A made-up workload for `sluice bench` (on paper) | Has the ranks already, but needs a coordinator's address, and gives no host's own time |
| **Its own steps, with the hosts meeting through a stream** | Needs only the cluster file and a run's name |

Steps grow until one takes a second or fills half of the free memory, and the median of three counts. A host plays up to 16 ranks, so the cost of 128 processes or of small calls is not in the forecast.

## How well it foretells

`tests/bugs/sites/measure_check.py` checks with 4 hosts and 4 nodes on capped links. It then starts each cluster that the check lists, and runs `sluice bench` there with more hosts and another shape. One run, at a load average of about 100 on 32 cores:

| A host's and a node's link, Mbit/s | Model | Nodes | Foretold, s | Took, s |
|---|---|---|---|---|
| 1,000; 200 | 8 hosts, 256 MiB | 4, 8, 16 | 4.39, 1.73, 0.86 | 4.44, 1.72, 1.01 |
| 100; 1,000 | 8 hosts, 128 MiB | 4, 7, 14 | **4.21**, 1.94, 1.60 | **2.20**, 1.63, 1.53 |
| 400; 400 | 12 hosts, 384 MiB | 4, 8, 16 | 3.39, 1.34, 0.87 | 3.39, 1.28, 0.80 |
| 1,000; 500 | 6 hosts, 48 MiB | 4, 6, 12 | 0.35, 0.21, 0.11 | 0.33, 0.18, 0.11 |
| 1,000; 200, with a field that packs | 8 hosts, 256 MiB | 4, 8, 16 | 4.37, 1.71, 0.84 | 3.18, 1.26, 0.74 |

With noise, 11 of 12 are within 20%. In the twelfth the four hosts could not fill the nodes, so only a lower bound on a node's rate was known. The check now gives a range in that case, and says how to narrow it.
Fields that pack stall for less than is foretold, here by up to 27%. The check cannot know a model's values, and errs on the safe side.

A wrong guess: I took the stripes' width from the status, which gives that of the present cluster. Four nodes then asked for a third more nodes than a model needs. It now reads the cluster's policy.

## What using it showed

| Trial | What happened | Now |
|---|---|---|
| Beside a running model | It ran, and took the links and up to half of the free memory | It refuses while another stream is open or has steps |
| A node is killed meanwhile | It gave figures for all nodes, and found no trouble | It looks at the nodes again at the end |
| A second check under one name | It advised a rewind, after which the third failed too | It asks for a new name, and changes nothing |
| Ctrl-C on several hosts | The tasks' rewinds raced, and the losers warned of steps that were gone. The streams stayed open | It warns only of steps that are there, and closes the streams |
| `srun` is cancelled | Slurm kills the tasks outright, so a step may stay | Still so. The next check names the stream to rewind |

It ran on six hosts of the private Slurm, where a wrong `--hosts` was named by each task that was too many.

## Arm

The tests of packing and checksums pass on aarch64 under qemu, with x86's golden bytes, and nothing had to change. `packing.on_arm` runs them. Speed there is not measured, and the rest of Sluice has not been built for it.
