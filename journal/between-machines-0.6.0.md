# A rack, and a busy model, between machines

## The questions

Each was written down before its machines were borrowed.

1. **How long is the worst stall of 20,480 + 4,096 ranks on a mesh, when a rack is destroyed under a backlog and the readers then catch up?** The goal is the calm stall and 2 s.
   One machine has not the cores for 24,576 processes. It takes the 224 machines of [the earlier runs](where-the-time-goes.md), and one more to watch.
2. **Does a model that leaves no core idle lose at most 5% of its wall time, with a call for each of 400 variables, over ten minutes?** [On one machine](busy-model.md) the ranks' cores also do the switch's and the nodes' share of each packet, there is no delay, and there is only one host.
   Eight hosts of eight cores, 24 nodes and two readers' hosts should answer it.
3. **Does that model lose less if early puts are sent at its own priority?** The same 34 machines, with both priorities and 0.5.0 in turn.
4. **What do the release's final code and 0.5.0 take for a whole step on the mesh, over the bare step? And does the catch-up after a lost rack still crawl?** The 225 machines of the first question. The answers are in [the last table of whole steps](where-the-time-goes.md#the-final-code-of-060-beside-050), and [below](#the-final-code).

All machines were virtual, and their network is a tunnel that runs on their own cores, with a round trip of 2 ms. Hypervisors withheld up to 60% of some machines' time. Each column is one run.

## A rack is destroyed

**Answer.** Nothing is lost, and every value is right. **The goal is missed:** [with the final code](#the-final-code) the worst stall is 20 s, where the calm one is 4. Earlier builds, on other machines, had 10 to 12 s against 3, and readers that caught up cost them as much with no fault.

128 nodes of 3 GiB ran on four racks of eight machines, with `--survive rack`. The workload is `mesh-20480.json` with 21 steps of 5.4 GB and a client for each rank. The model never pauses.
Readers are held from step 3 until step 16 is put, and then catch up beside steps 17 to 20. The leader's rack failed as step 14 began, behind 11 unread steps.
To cut a rack off, I partitioned it and then cut its power, so that the machines could be used again.

**The limit** is the bare put of about 1.3 s, measured on the second set of machines, times 1.19 for the wider parity: 1.5 s. With three racks left it is 1.7 s or more.

| | e1cc6f5b, no fault | e1cc6f5b, cut off | With lanes and the first fix below, destroyed, on other machines |
|---|---|---|---|
| Calm stall, steps 4 to 13: the median; the worst, s | 3.1; 4.3 | 3.0; 4.2 | 2.9; 4.2 |
| Stalls of steps 14 to 16 | 4.7, 6.4, 3.4 | 6.1, 7.6, 3.8 | 5.1, 11.5, 7.5 |
| Stalls of steps 17 to 20, beside the readers | 16.6, **30.0**, 10.3, 9.0 | 9.5, 6.9, 7.5, **10.0** | **12.4**, 7.9, 11.3, 10.5 |
| In those: half of the hosts were done after | 4.9, 16.7, 3.7, 6.4 | 6.4, 5.1, 6.1, 5.7 | 9.1, 6.3, 6.0, 6.6 |
| 90% of them | 6.0, 19.0, 6.0, 7.2 | 7.4, 6.1, 7.4, 7.6 | 11.2, 7.4, 6.4, 7.5 |
| One put: the median; the slowest 1% | 1.4; 17.4 | 2.9; 6.2 | 3.9; 7.8 |
| Its time went to room; storing, with the host's queue; the commit | 46%; 18%; 8% | 7%; 61%; 31% | 5%; 51%; 40% |
| Rank hosts, up to the 90%: programs; kernel; stolen; idle | 29%; 40%; 20%; 11% | 31%; 41%; 17%; 10% | 35%; 40%; 19%; 6% |
| Staging machines, likewise | 16%; 36%; 11%; 37% | 31%; 35%; 16%; 17% | 29%; 37%; 14%; 20% |
| A status showed the rack's nodes dead after, s | | 6 | 7 |
| Racks were covered again after, s | | 170 | 320 |
| Reading the 18 steps took, s | 92 | 162 | 319 |

In the calm steps a put took 0.9 to 1.1 s, and the slowest 1% 2.3 to 3.2. Machines were idle for 30% to 40% of them, and no disk was busy for over 7% of any phase.
Beside the readers, **the machines are busy.** A host's 21 readers share its one core and its tunnel with its 107 producers. The last hosts began on time, and are often those that are last in calm steps too.

**Release 0.5.0** has no racks, so each rack was one `--host`, and the leader's was cut off in step 15, on the first machines. Its puts all ended. I stopped it 250 s into the catch-up, with 4 of the 18 steps read, nodes being declared dead beyond the rack, and nothing reported lost.
It writes no timeline, so stopping it cost me its stalls. By a status every few seconds, its steps took 2 to 8 s before the fault, 6 to 8 just after it, and 10 to 12 beside the readers. Next time, ask `sluice history` first.

### The model waited for the ledger, with 70% of memory free

With no fault, all ranks were refused room in step 18 for 13.6 s, a dozen times each: `the ledger is full; step 4 must be released first`.
Fast readers were about ten steps ahead of slow ones, so all those steps were open, and their catalogs were back in the ledger. Readers may borrow for that. But only two steps of a backlog may borrow, since the others' catalogs can leave.
An open step's cannot, and yet it counted as one of the two. So the model waited for the slowest reader.

Open steps no longer count. `Catalogs.OfStepsThatReadersCatchUpOnDoNotStopTheModel` failed before at the first new step. The last run had no wait for room, but neither had the second, so only the test shows the gain.
Sending open steps' catalogs away was the other option. Their readers would call them back at once, so I did not build it.

### Every reader asked where all 20,480 puts were

In the last run the catch-up crawled: the first step took 130 s. Up to four more nodes at a time were declared dead and came back, and the leader changed. I first blamed the hypervisor, which took 40% to 63% of six staging machines.
But the nodes' control threads took 30% of a core each, and their data threads 6%. Of 5,248 samples of three control threads, 600 were in the walk over all of a step's listings, 1,000 in finding placements, and 300 or more in encoding plans.

While any node is dead, a get that lasts a second asks again where its puts are, so that it can use repaired fragments. A get against index lists asked for **all** puts that have lists: 20,480, where it needs 40.
It asked again while any of those had a fragment on a dead node, and after each change of the map. I infer that slow gets made load, the load made deaths, and each death made every reader ask again. Release 0.5.0 has the same code.

A get now names its own puts. In `DirectoryTest.ASlowGetBesideADeadNodeLocatesOnlyThePutsThatItReads`, which reads 32 puts of 512, the nodes send 10 kB for it where they sent 51. The next run has this fix.

### The final code

**The catch-up took 120 s, where it took 319, but the worst stall is 20.0 s, where it was 12.4.** Nothing was lost, no put was refused, and every value was right.
This is one run of fb1fbc8c, on other machines again, so it shows neither that the fix made the gain nor that the code made the stall worse. I ran neither 0.5.0 nor a backlog with no fault beside it.

The leader's rack was destroyed 1.4 s into step 12, in the middle of its puts and behind 9 unread steps. The bare put took 1.1 s here, so the limit is 1.3 s, or more with three racks.

| | Calm: steps 4 to 11 | The fault: 12 | Repair: 13 to 16 | Beside the readers: 17 to 20 |
|---|---|---|---|---|
| Stalls, s | 2.6, 4.2, 4.4, 5.6, 2.6, 3.4, 4.1, 4.3 | **20.0** | 6.7, 6.4, 4.3, 5.4 | 18.4, 12.5, 15.2, 18.7 |
| Half of the hosts were done after, s | 1.9 to 2.9 | 4.0 | 4.2, 2.7, 3.8, 3.7 | 5.3, 5.5, 4.8, 9.4 |
| 90% of them | 2.0 to 2.9 | 4.4 | 4.5, 3.0, 4.4, 3.7 | 5.9, 6.3, 6.3, 10.5 |
| All but one | 2.7 to 4.3 | 5.0 | 5.0, 3.3, 4.5, 4.1 | 9.8, 8.7, 11.1, 15.0 |
| The last | 2.9 to 5.8 | 20.4 | 6.8, 6.7, 4.5, 5.8 | 19.4, 14.6, 16.5, 18.8 |
| One put: the median; the slowest 1% | 0.9; 2.6 | 0.8; 4.1 | 1.5; 4.0 | 2.4; 8.8 |
| Its time went to room; storing, with the host's queue; the commit | 5%; 67%; 23% | 4%; 61%; 32% | 4%; 66%; 28% | 8%; 63%; 22% |
| Rank hosts, up to the 90%: programs; kernel; stolen; idle | 20%; 31%; 15%; 34% | 18%; 30%; 12%; 39% | 21%; 31%; 12%; 35% | 29%; 39%; 18%; 14% |
| Staging machines, likewise | 13%; 33%; 16%; 39% | 11%; 31%; 16%; 43% | 26%; 38%; 11%; 26% | 26%; 39%; 14%; 21% |
| Their disks were busy for | 1% | 1% | 3% | 2% |

Steps 0 to 3, which readers read at once, stalled for 7.0, 12.5, 4.7 and 5.4 s. The leader changed in step 1, with no fault.
The rack's nodes were declared dead after 5.5 s. `protected` was true again after 121 s, and racks were covered after 137 s, by when 10 steps of the backlog had been released.

- **The fault's 20 s are eight puts of one host.** The other 191 hosts were done after 5.0 s. That host was among the last in calm steps too, and had 44% of its time stolen. But slowness is not all of it.
  Its other puts had ended after 11 s, and then for eight seconds it moved under 1 MB/s and was idle for a quarter of the time. The two slowest puts were storing throughout, long after the nodes had been declared dead. **What they waited for is not traced.**
- **Beside the readers, one other host was last in all four steps.** In the two that I looked at it was hardly ever idle, and had a quarter of its time stolen. Single commits also took 5 to 10 s, on hosts that had idle time. Without that host the goal would still be missed.
- The backlog's first step was read in 66 s, where it took 130. Overload is not gone: three nodes of one more machine were declared dead and came back, and one status found no leader.
  Some nodes then logged that a peer could not be called back, with advice about NAT and firewalls that did not apply.

### Not traced

With no fault, `protected` was false in 4 of 66 looks of the first run, and in 6 of the last 9 before the fault in the last. The leader changed three times in the first run. Overloaded voters presumably explain both.

## What output costs a busy model

**Answer. The goal of 5% is missed: the model loses 17%, and its typical host 21%.** No step waited for room, and every value was right.

[cost_between_hosts.py](../bench/cost_between_hosts.py) ran a 64th of the target: 64 ranks on eight hosts of eight cores, with links capped at 3,125 Mbit/s, and 24 nodes of 4 GB at 781.
So a rank has its full 492 MB a step, in 400 calls to a draft with buffers, and its full share of the links and of memory. Fields packed 2.6 times. A host's ranks meet every 10 ms, and all hosts every second.
**The MTU was 60,000, and not 2,044.** At a small one this tunnel carries a few hundred Mbit/s for a whole core, so the large one stands in for a card that cuts packets. The readers' links were not capped.
The build is that of the last column above.

**The limit** is the CPU time that output needs of cores that are never idle. Packing takes about 0.4 s of a rank's core on the development machine, and sending took 0.6 s here. That is 4% of 25 s, and the tunnel takes about 2% more. So this network cannot show 5%.

| In the order run, after a first step | Ten minutes | 0.5.0, with started puts | Meeting every 500 ms | Every 10 ms |
|---|---|---|---|---|
| Variables; steps with output; without | 400; 15; 4 | 160; 2; 2 | 160; 2; 2 | 160; 2; 2 |
| The median host's step without output, s | 23.5 to 25.1 | 10.6, 10.8 | 11.8, 11.2 | 10.1, 10.5 |
| With output | 27.3 to 31.1 | 12.5, 12.4 | 13.0, 12.4 | 12.2, 12.7 |
| **Their ratio** | **1.21** | 1.16 | 1.10 | 1.21 |
| The whole model's step without output, s | 29.0 to 34.5 | 13.6, 13.3 | 13.2, 13.4 | 12.7, 12.3 |
| With output | 35.7 to 39.9 | 15.8, 15.5 | 14.7, 15.3 | 14.8, 15.1 |
| **Their ratio** | **1.17** | 1.16 | 1.13 | 1.19 |
| The slowest rank's calls, as a share of the median host's step | 4.5% | 4.0% | 4.0% | 4.3% |
| Its wait for the save at the end | 1.9% | 0 | 0.3% | 0.8% |
| A rank's other threads | 2.6% | 2.3% | 2.0% | 2.4% |

I stopped the long run after its 16th step had been read. The whole model waits every second for its slowest host, so its period was 32 s and not 25, which flatters its ratio.
Model hosts spent 94% of the time in programs and 4% in the kernel, and had 2% stolen. Staging machines were idle for 67%.

- **Meeting may explain half of the loss.** One run with rare meetings lost 10%. The sending thread is nicer than the model, so the slowest rank's save took 18 to 38 s, where the links need 6. Each rank is interrupted at other moments all through the period, and its host waits each time.
  I blamed the niceness, but [sending at the model's priority gains nothing](#sending-at-the-models-priority).
- **Release 0.5.0 is no worse, and may be better.** Two steps cannot tell 1.16 from 1.21. Its calls were started puts, and the new build's a draft.
- A draft sealed after the computing lets readers begin only then, a period after the output.

A first try, with e1cc6f5b on other machines, took 31.0 to 34.4 s for six steps, and 30.0 and 25.9 without output. Then a hypervisor took 28% of one host, and steps took 56 and 48 s. The benchmark's readers gave up after their default minute.
They now wait, and it reports the median host too.

### Sending at the model's priority

**It gains nothing that these runs can show, so the thread stays nicer by 10.** The niceness [shortens the slowest rank's non-blocking call](client-threads.md#the-background-thread-is-nicer-by-10).
The hope was that, without it, a host's ranks would all be interrupted in the same few seconds.

These are 34 other machines of the same kinds, the same build, and the short form: 160 variables, periods of 10 s, and meetings every 10 ms. After a first step, each run has two steps with output between two without.
For the model's priority I preloaded a `setpriority` that does nothing, and saw in `ps` that no thread was nicer. Every value was right.

| In the order run | Nicer | Same | Same | Nicer | Nicer | Same | 0.5.0 | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The median host's step without output, s | 10.5 | 11.1 | 10.0 | 10.8 | 10.1 | 10.8 | 10.3 | 10.1 |
| **With output, over that** | 1.15 | 1.10 | 1.19 | 1.12 | 1.20 | 1.21 | 1.13 | 1.18 |
| The whole model's, likewise | 1.30 | 1.11 | 1.53 | 1.17 | 1.14 | 1.18 | 1.21 | 1.19 |
| The slowest rank's calls | 3.3% | 3.9% | 4.5% | 3.4% | 3.4% | 3.9% | 4.3% | 4.6% |
| Its wait for the save at the end | 0.6% | 0.4% | 0.5% | 0.3% | 0.3% | 0.3% | 0 | 0 |
| A rank's other threads | 1.9% | 2.6% | 2.8% | 1.8% | 2.1% | 2.7% | 2.0% | 2.0% |

- The median host's mean is 1.16 with the nicer thread, 1.17 at the same priority, and 1.15 with 0.5.0. Runs of one kind differ by up to 0.11, so a gain of a few points could hide, but not the half that I hoped for.
- In every run at the same priority the calls took longer, and the other threads took more CPU, by about 40% on average. I did not trace why, nor time the saves.
- The single run with rare meetings above, at 1.10, is within this spread. **So the meetings' share of the loss is not established.**

The ten-minute run was not repeated, and its 17% stands.
