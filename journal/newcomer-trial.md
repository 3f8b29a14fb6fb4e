# A newcomer's trial of the manual

I am a model, and played a climate model's engineer who had never seen Sluice. I read only the README, `docs/` and `examples/`.
The clusters had three or four nodes of 128 MiB, on loopback. The programs came from a complete build of a nearby commit. The machine was overloaded, so I measured no stall.

## What I tried

| Task | Result |
|---|---|
| Four Fortran ranks (plain processes, no MPI) put a haloed field with a buffer and `keep_bits=12` | It compiled and ran at the first try |
| Archive daily means, kill all ranks at hour 42, rewind to 36, and go on with other values | xarray gave three days of 24 steps, each within 0.0004 of the exact mean |
| Add a monitor of statistics and two stations, as a subscriber with `max_lag=1` and as an observer | Both worked, and the history that I looked at showed no wait for room |
| Kill one of three Python workers while it has a step | Another got that step, with `delivery` 2 |
| Find a rank that slept for 3 s | `sluice history` named it |
| Cap a stream at 48 MiB | Its put got `backpressure`, which named the quota |
| Replace a killed node, and a running one | `add`, `remove` and `drain` worked |
| Export 44 unread steps from four nodes, and import them into three | All were imported. I compared the eight of one stream, and they were exact |

## What I tripped over

| Where | Mended in |
|---|---|
| I had to guess the order of `wait`, `start_put` and `wait_copied` in a time loop, and whether a new request may be waited for | `early-puts.md`, `fortran.md` |
| Nothing said to `wait` before a checkpoint. Ranks killed after `wait_copied` of step 35, and restarted at 36, left a day of 23 steps and stuck readers. A rewind to 24 mended the day | `early-puts.md`, `restarting.md` |
| A monitor and workers written as on their pages died at the model's restart, and the workers' group then held every step. The remedy was spread over three pages | `restarting.md`, `workers.md` |
| Eight seconds after I killed the model, `status` said that no step was waiting for anybody. The reason was only in `limits.md` | `stalls.md`, `restarting.md` |
| I needed three pages to choose between an observer and a subscriber | `subscriptions.md`, the README |
| The README did not lead to quotas or to replacing a node. `cluster.md` did not mention `add`, and `drain` refuses the `--dir` that `add` needs | The README, `cluster.md` |
| The quota was gone after the import, and a quota for a mistyped name was accepted silently | `export.md`, `admission.md` |
| An archive that starts before the model subscribes even a declared group, and it averages the time | `archive.md` |

## Faults of the product

I fixed none of these. None lost acknowledged data of a complete step.

1. **A step that a rewind has cut off gets advice that cannot work.** In Python, declare step 0 with one consumer group and `fill_timeout=8`, call `client.rewind(stream, 1)`, open a writer, and put step 1.
   `reader.next()` says at once that rank 0 "did not seal within the fill timeout of 8000 ms; restart what is missing", and `sluice status` gives the same advice.
   But no timeout had passed, and the restarted rank's put of step 0 gets `conflict`. Neither message mentions the rewind. This was [fixed later](bugs/cut_off_step_blames_timeout.md).
2. **Readers wait for that step, which can never be finished.** In the same case, each further `next` waits the whole 8 s before it fails again, while step 1 is ready.
   That also holds up a lone worker and a subscriber with `max_lag=1`. The manual's rules allow it. An abort frees all three. It was [fixed later](bugs/reader_waits_for_cut_off_step.md).
3. **The summary of `history` can point past the cause.** Let one of four ranks that do not wait for each other sleep 3 s once, at step 50. Steps 50 to 71 then all take 3.01 s to fill, and the summary named step 60. The rank was right.

## A second trial: an unmodified netCDF program

Another newcomer read only the README and the shortened manual, and took a finished build. A C program wrote 70 daily records to five
nodes on one host. It went through `sluice run --netcdf --archive` at the first try with a cluster. xarray gave the right mean, and
`ncdump`, `cdo remapbil`, `ncra` and `sluice convert --per month` all succeeded. A second run was refused, with the command that rewinds.
Slurm was not tried.

| Where I tripped | Mended in |
|---|---|
| The first example needs a cluster, and both pages led only to Slurm. `sluice up` was further down, in an example of something else | The README, `netcdf.md` |
| The README's example ended at an archive, and did not say what to do with one | The README |
| A plain `ncdump` of the model's file says only "Invalid argument" | `netcdf.md` |

`sluice:ocean_his.nc` shows nothing once the archive has released the steps, but its message says where they are.
