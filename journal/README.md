# Journal

Why Sluice works as it does. Each entry gives a problem, the options with their numbers, the wrong guesses and the choice. It describes
the code of its time, and [Architecture](../docs/architecture.md) describes today's, with a [glossary](../src/README.md#glossary).
Names such as `bulk` and `tidewater` are [workloads](../bench/README.md#the-workloads). Compare figures only
within one table.

To begin, read [the main job](main-job.md), [parity](parity.md), [the ledger's shape](ledger-shape.md) and
[flow control](flow-control.md). Options that were built and lost are in [alternatives](alternatives/README.md), and the programs
that measured things are in [trials](trials). [Bugs](bugs) has a file for each reported bug.

## What to build

| Decision | Outcome |
|---|---|
| [Which job to design for](main-job.md) | The hand-off of a step, judged first by how long the slowest producer is held |
| [How to protect a put](parity.md) | Parity inside each put: 1.125 times its bytes, where a mirror takes 2 |
| [Encoding and checksums](encoding-and-checksums.md) | One codec over plain structs, and XXH3, not CRC32C |
| [The layers of the core](layers-of-the-core.md) | Eleven folders with no cycle, records in parts, and sums that the tests recount |
| [The layers of the client](layers-of-the-client.md) | Folders with no cycle, a `Carrier` for puts and gets, and a session in three parts |
| [The event loop](event-loop.md) | epoll directly, not Asio |

## The ledger

| Decision | Outcome |
|---|---|
| [Who holds it](ledger-shape.md) | Every node, fed by a tree. Only 3 to 5 vote |
| [How it is replicated](ledger-replication.md) | libraft, with a new Raft id for every process, and refounding after restarts |
| [A thousand nodes](scale.md) | All traffic with the leader goes through the tree |
| [What a put costs a replica](cost-of-a-put.md) | Flat arrays for a step, and clients kept off the voters |
| [Batches in the ledger](batches-in-the-ledger.md) | Puts share stripes and a command, and each is judged as if it came alone |
| [Whether to shard it](spreading-the-ledger.md) | Not sharded, though groups and excerpts were built. Its records are packed, and commits combined |
| [A backlog's records](catalogs.md) | They leave the ledger as pages on five nodes each, and come back through the log |
| [What a step of 131,072 ranks waits for](headroom-step.md) | The log's bytes, now halved, and then its own |
| [How its memory is bounded](ledger-memory.md) | A count that every replica shares, with room kept for the oldest step. The costs there predate packing |
| [Deleting `--ledger-memory`](deleting-ledger-memory.md) | What went with the option, and the stalls that did not |
| [Where more memory comes from](ledger-loan.md) | It borrows from the arena, so `--ledger-memory` is not needed |
| [Who gets the ledger's loans](loans.md) | Any needed step borrows, and the loan of the largest catalog that is away is never repaid |
| [Replicas that differ](comparing-replicas.md) | They compare hashes, and the odd one reloads. In a tie both replay their disks, or wait |
| [Commands that arrive late](late-repeats.md) | Each names the state that its client saw |
| [Commands that act on more than their callers saw](late-commands.md) | Rewinds, declarations and releases name what they saw too, and only a delivered step counts as read |
| [Opening an earlier release's ledger](migration.md) | Each release's ledger is a sealed archive that replays its own log. Its state is converted by structure |
| [A protocol that linked models can keep](client-protocol.md) | Numbered fields, a negotiated version, and commands that the gateway translates |
| [Sealing 0.4.0](sealing-0.4.0.md) | Catalogs keep a format of their own, since lost pages are made again byte for byte |
| [Programs of other releases](programs-of-other-releases.md) | They are linked again, a refusal names both releases, and C++ names have a version for each |
| [What a surviving log shows](what-a-log-shows.md) | Gone voters count as empty, and each record says how far it is committed |

## Steps and streams

| Decision | Outcome |
|---|---|
| [Which step gets room, and when to spill](admission-and-spill.md) | Whole steps are admitted. The newest are copied to flash early |
| [A promise whose size is unknown](promised-room.md) | A step's room grows with what its puts cost, and later steps give theirs back |
| [Needed steps](needed-steps.md) | They wait only for stored bytes and for other streams' floors |
| [Leads of readers](leads-readers.md), and [of writers](leads-writers.md) | What became of each |
| [Leads of room, scale and the store](leads-room.md) | What became of each |
| [Leads of languages and recipes](leads-clients.md), and [of sites](leads-sites.md) | What became of each |
| [Leads of backup](leads-backup.md), and [of the archive](leads-archive.md) | What became of each |
| [Leads of recovery](leads-recovery.md), and [of missing values](leads-marks.md) | What became of each |
| [Leads after the fixes of 0.6.0](leads-0.6.0.md) | What was seen or suspected, and not settled |
| [Where the documents disagreed](documents-that-disagreed.md) | Each now says what the code does. Some narrowed promises are back |
| [A short manual](short-manual.md) | Half the words, by who needs each sentence. The [finer rules](rules/README.md) and [older figures](older-figures.md) are here |
| [Searching for needless waits](searching-for-needless-waits.md) | Drawn jobs, and a judge that shares no code with admission |
| [Whose silence the fill timeout measures](fill-clocks.md) | The missing rank's own, on a clock that outlasts an election |
| [Thousands of streams](many-streams.md) | Admission keeps running sums, and finished streams go dormant |
| [Calls that fail or overlap](failed-and-concurrent-calls.md) | A failed open is withdrawn. [Attempts](attempts.md) later changed how readers are told |
| [Calling a live producer lost](leases.md) | Only silence that the leader could have heard through counts |
| [What a renewal says](what-a-renewal-says.md) | It lists the client's pins, and an excuse stands until one comes without it |
| [Renewing a lease through the voters](renewing-through-voters.md) | A rank is blamed only if it had a way to be heard |
| [One owner for a rank, and one run for a step](one-owner-and-one-run.md) | An open fences earlier writers. Its guesses at runs are superseded by [names](named-writers.md) |
| [Telling consumers of a rewind](attempts.md) | The ledger owes the news to the consumer, not to its process |
| [Unstructured meshes](index-lists.md) | Index lists travel as payload, and the ledger holds only their digest |
| [Finding a reader's cells](directory-of-lists.md) | The nodes keep a directory of a step's lists, which they can always make again |
| [Puts that only wait](waiting-puts.md) | One asks for all of its client's |
| [Groups that the model does not name](subscriptions.md) | A stream keeps its subscriptions, and a monitor skips steps without stalling it |
| [Workers](workers.md) | A worker's pin is its claim on a step, and a reader can wait for many streams |
| [The names of workers](names-of-workers.md) | How a worker is known again after a restart, and who is told of a rewind |
| [Limits for workers](workers-limits.md) | A step that takes too long, or is delivered too often, is set aside and kept |
| [Observers and shared values](observers-and-attributes.md) | An observer pins nothing. Small shared arrays ride in the commit |
| [What a stream keeps when it goes dormant, or is forgotten](what-a-stream-keeps.md) | Which ranks have closed or been lost. A handle names the life of the stream that it used |
| [A window and a cap for each stream](windows.md) | One rule for room. A program declares its window, or one function estimates it |
| [An ensemble beside a greedy neighbour](ensembles.md) | 155 streams, and why backlogs do not give way on the links |
| [Room for what nobody has declared](undeclared-needs.md) | Which needs admission can foresee, and why no rule covers every program |
| [Who is owed a step](who-is-owed-a-step.md) | Subscribing frees no waiting step unasked, and a second reader of one consumer is told |
| [A run is named, and not guessed](named-writers.md) | No name comes from a launcher, and a run adds to another's step only once it has repeated it |
| [Naming a launch](sluice-run.md) | `sluice run`, and what each launcher forwards |
| [Opening with a communicator](collective-open.md) | One collective operation, so that the library links no MPI |
| [Readers say their size](readers-sizes.md) | A step is dealt to a group in one size, and a reader of the present size takes over the backlog |
| [A writer's part of the fixed arrays](fixed-parts.md) | The ledger's list decides the cut, and checks each rank's part |

## Moving bytes

| Decision | Outcome |
|---|---|
| [The data path](data-path.md) | Fragments are made again instead of kept, and patience with a node follows its peers |
| [Where packing sits](packing.md) | Each fragment is packed alone, and the client decides when that pays |
| [Giving the arrays back early](early-puts.md) | A bounded buffer of packed fragments, why it is not a ring, and retries |
| [Puts that leave together](batched-puts.md) | A writer's waiting small puts go as one batch |
| [Drafts](drafts.md) | A step is written piece by piece, through a bounded buffer |
| [Bundles](bundles.md) | Plain small puts are kept together, and what still bounds a blocking one |
| [Combined gets](combined-gets.md) | One of a host's ranks carries the thin gets of those that queue |
| [Lanes](lanes.md) | On many nodes, a carrier takes a few nodes' shares of many gets |
| [Turns and corks](turns-and-corks.md) | Small replies share a turn and their packets |
| [Combined puts](combined-puts.md) | A queued small put is carried by a neighbour, which halves a host's packets |
| [Starved hosts](starved-hosts.md) | A thread that waits for a core is not silent: carriers, leases, and puts around dead nodes |
| [What a rank says to its gateway](control-packets.md) | One ping for a host, and one report of slow nodes |
| [One request for room](one-request-for-room.md) | One rank of a crowded host asks for a step's room |
| [One voice for a host](one-voice.md) | Idle ranks renew their leases with one ping, and idle links are seldom probed |
| [Thousands of ranks at one board](crowds-at-the-board.md) | They are called to their seats, and a host with no link has no budget |
| [Puts go first](puts-first.md) | Large reads wait in the node, each way has its own delay, and repair waits for a burst |
| [Queues beyond the host](queues-beyond-the-host.md) | Readers report their queue, and a node paces its replies |
| [Groups take turns](groups-take-turns.md) | A read lets older steps pass only if they are its own group's |
| [A host that is short of packets](jammed-hosts.md) | One ping at a time, and no new connections while the old ones wait for the card |
| [A budget that heeds loss](heeding-loss.md) | It keeps the share of answers that meet loss under an eighth |
| [Every card](every-card.md) | Choice, flow control and failover sit below the links. The default network, and NAT |
| [The hops of a hand-off](hops.md) | Four cuts, what each gains, and why the time did not follow the count |
| [The missed goals](missed-goals.md) | Each beside its roofline, and why first steps waited for the kernel's table of descriptors |
| [The figures of 0.2.0](figures-of-0.2.0.md) | Its runs between machines, and on one |
| [The figures of 0.4.0](figures-of-0.4.0.md) | The peers over a capped link, 200,000 steps, and three releases in turn |
| [Two slowdowns](two-slowdowns.md) | A second reply to each waiting put, and noise that was copied before it was sampled |
| [Thin reads and statistics](thin-reads.md) | A stride is part of a selection, and the nodes compute statistics when asked |
| [The codec](block-codec.md) | Our own, measured against a prototype and zstd |
| [Strips](strips.md) | Rows are packed in strips, so a column unpacks a fifth of them |
| [Less precision](precision.md) | Where values are rounded, and which stay |
| [The worst puts](worst-puts.md) | Timeouts measure silence, small streams go first, and small puts get parity |
| [Flow control](flow-control.md) | One budget of bytes in flight for each host, in shared memory |
| [The first step](first-step.md) | Connections start with a wide window, are made just in time, and share their lookups |
| [A rank host whose cores are taken](noisy-hosts.md) | Its budget shrinks only for a delay that most requests meet |
| [A window for each rank](bytes-in-flight.md) | Superseded by [flow control](flow-control.md) |
| [Pacing replies](pacing-replies.md) | Superseded by [flow control](flow-control.md) |
| [The client's threads](client-threads.md) | A blocked caller runs the loop, and a huge transfer gets up to four threads |
| [Many readers of one fragment](hot-regions.md) | Other nodes stand in for its holder |

## Speed

| Decision | Outcome |
|---|---|
| [What to compare with](baseline.md) | Commit 280226d, before any tuning |
| [The figures of 0.1.0](figures-of-0.1.0.md) | Kept as they stood, when the manual stopped being run history |
| [What the fixes of 0.3.0 cost](cost-of-0.3.0.md) | About 10% for tiny steps, and nothing measurable for the main job. Beside a killed producer, readers give up a few more steps |
| [What the fixes of 0.4.0 cost](cost-of-0.4.0.md) | On a quiet host the main job's median is 4% lower, within the spread of the runs |
| [The first profile](speed.md) | Nodes lend their pages, and tiny puts ride in their request. Some options that it rejected were taken later |
| [The defaults, between machines](trade-offs-between-machines.md) | Only placement changed |
| [Small steps](small-steps.md) | Fewer round trips, brief polling, and threads for replies |
| [The cost per byte and per box](cost-per-byte.md) | Prefetching, huge pages and kept plans |
| [The producer's copy](lending.md) | Producers lend their pages, and nodes check what arrives |
| [Memory traffic](memory-traffic.md) | Warm buffers, non-temporal stores and corked replies |
| [Packets](packets.md) | Small reads for one node leave together |
| [What the fixes of 0.5.0 cost](cost-of-0.5.0.md) | Tidewater is 15% slower, and its first step stalls 3.5 times as long. `bulk` and `tiny` are within the noise |
| [What the fixes of 0.6.0 cost](cost-of-0.6.0.md) | Tidewater's first stall is a third as long, its later ones are 5% longer, and `lockstep` is 5% slower |
| [What the fixes of 0.7.0 cost](cost-of-0.7.0.md) | `bulk` loses 5% and `many` 3%. Five other workloads lose 1% at most |
| [What a rank costs its host](what-a-rank-costs.md) | Fewer page faults and timers take a tenth from a put. Wake-ups are what is left |
| [Where Tidewater's time goes](tidewater-profile.md) | No part is large enough to reach 80% of the bare cycle |
| [A model with no idle core](busy-model.md) | Sending in the background costs it about 8% of its wall time |
| [What earlier releases added and mended](earlier-releases.md) | The part of their changelogs that needs nothing of users |

## Memory and flash

| Decision | Outcome |
|---|---|
| [The arena and the flash tier](arena-and-flash.md) | Scattered records give an exact capacity, and every spill is read back |
| [When to evict](eviction-debt.md) | Only when it saves time, or a put would otherwise fail |
| [Reading a backlog back](read-back.md) | Nodes read ahead into free memory |
| [Moving fragments that are on flash](moving-on-flash.md) | The old copy stays until the new one is synced, and the move is on disk |
| [Recording that a step is on flash](durability.md) | Each node's sync is recorded, since sums of bytes misled |
| [Finding rot](scrubbing.md) | A gentle scrubber, which runs flat out after any sign of loss |
| [Load is not death](load-is-not-death.md) | Peers go before clients, and a late node is excused |
| [Work at the limits](work-at-the-limits.md) | An index of owed steps, paced deals of room, and a test that counts instructions |

## Faults

| Decision | Outcome |
|---|---|
| [Slow nodes](sick-nodes.md) | Nodes judge each other, and all work avoids the ones that are shunned |
| [Surviving a rack](racks.md) | One rule chooses and judges placements, and why 16 + 2 is not the default |
| [Gone for good](gone-for-good.md) | With consent the survivors go on without most voters, and readers are told what is in doubt |
| [When to report "not protected"](late-reports.md) | A survey waits for a node as long as the leader would |
| [How fast to repair](repair-pace.md) | Up to 64 fragments at a time, ahead of other reads of flash |
| [Nodes of real size](full-nodes.md) | Arenas are verified while they serve, repairs are planned with cursors, and all nodes rebuild |
| [Repair at full load](repair-under-load.md) | It aims for a shorter queue than ranks do, and so yields to them |
| [Losing most of the logs](salvage.md) | Go on from the best copy, and report the doubt. Partly superseded by [reboots](reboots.md) |
| [Rebooting every host](reboots.md) | A copy of the ledger on disk keeps the steps that are on flash |
| [Trusting the disks](trusting-disks.md) | A disk that loses anything gets a new id, and nothing relies on a node that no disk names |
| [Whom a salvage asks](witnesses.md) | Every node, and it goes on from the furthest state |
| [Telling one founding from another](foundings.md) | Each has a random id, and two that meet put their streams in doubt |
| [Lost steps](lost-steps.md) | A node writes off what it has proven lost, and the rest of the step goes on as usual |
| [Running out of descriptors](descriptors.md) | The limit is shared out at the start |
| [Repairing around a living node](shedding.md) | Others take over the fragments that its flash or its memory cannot keep |
| [Steps that a salvage cannot vouch for](withheld-steps.md) | Superseded by [missing disks](missing-disks.md) |
| [Steps that only the mislaid disks know](brought-steps.md) | Superseded by [missing disks](missing-disks.md) |
| [Rival histories](rival-histories.md) | Superseded by [missing disks](missing-disks.md) |
| [A missing disk is absent, not lost](missing-disks.md) | A salvage past the parity waits or asks, so the ledger has one history. This narrows "no operator" |
| [Folders and mounts](folders-and-mounts.md) | A node writes nothing beneath a bare mount point, and follows mounts while it runs |
| [What no survivor knows](what-no-survivor-knows.md) | Why five answers after a loss past the parity cannot be better |
| [Never destroying what may be the only copy](only-copies.md) | Files stay until their end is on disk, consent names its loss, and a folder is known by its last start |
| [Flash names its history](flash-history.md) | How a node tells a restore from an old job's flash |
| [What proves a reboot](proof-of-a-reboot.md) | A log that has stayed in memory is kept, and a salvage waits for memory that is only out of sight |
| [A copy is no witness](copies-as-witnesses.md) | The copy on disk says so itself, and counts as one with its source until a second witness agrees |
| [Two processes with one id](namesakes.md) | A stranger waits for the holder's death, and exits if both run |
| [Attempts that leap](attempts-leap.md) | Built in the ledger, and off until readers can skip numbers |
| [Restores across lost history](restores-across-lost-history.md) | Whose folder it is, and how far two histories agree |
| [What an export carries](what-an-export-carries.md) | Every field travels unless it is listed |

## Commands, sites and languages

| Decision | Outcome |
|---|---|
| [Starting and stopping a cluster](starting-a-cluster.md) | Its own address, locks instead of pids, and named runs |
| [The netCDF layer](netcdf-layer.md) | One core under netCDF and PnetCDF, and when a record is complete |
| [Reading through netCDF](netcdf-reading.md) | Unmodified tools read a stream or an archive as a file |
| [Real models](real-models.md) | ROMS, MITgcm, E3SM-IO and FMS through the layer, a CF checker, and the layer's cost |
| [Fixed arrays and text](fixed-arrays.md) | Every step holds them, so the ledger needs few rules |
| [One dataset](one-dataset.md) | A stream and its archive, with rows that are fixed when it opens |
| [When files may be deleted](unreleased-steps.md) | Commands ask what the data is, and refuse in doubt |
| [One check before deleting](one-check-before-deleting.md) | What cannot be seen is a doubt, for every command alike |
| [An arena that outlives its node, but not its job](arena-and-job.md) | A process of its own holds it for the job |
| [Files under `put` and `get`](command-line-files.md) | `put` seals only if its files did not change |
| [Following a stream to disk](archive.md) | One Zarr store, whose steps are released only once they are synced |
| [Saying why a step was slow](step-history.md) | Every node folds what it applies into a bounded history outside the ledger |
| [16-bit floats, bools and tensors](element-types.md) | How each language sees them |
| [Changing addresses, NFS and shared hosts](real-sites.md) | A node lists itself again when it has moved, and counts its neighbours by machine |
| [A site's first hour](site-check.md) | `sluice check` times real steps, and foretells the stall from three numbers |
| [Slurm, and hosts as they are](site-limits.md) | Nodes clean up for themselves, and find their own addresses |
| [Carrying steps to another cluster](export.md) | A Zarr store, written and read through the public client, by any number of hosts |
| [An export carries its stream](stream-records.md) | It saves the stream's record, and an import restores that |
| [Rewound steps in an export](rewound-steps.md) | They are kept apart until the operator restores or prunes them |
| [Restores with gaps](restores-with-gaps.md) | A restore's rewind names the steps that it cannot bring back |
| [Dormant streams in exports](dormant-streams-in-exports.md) | They move by the hashes of their names |
| [Fortran arrays](fortran-binding.md) | Typed dummy arguments, with strides measured in Fortran |
| [Python arrays](python-binding.md) | The buffer protocol, with no tie to NumPy's version |
| [Releasing in Python](releasing-in-python.md) | Only `release()` releases, and a loop that forgets it raises |
| [ADIOS2 programs](adios2-plugin.md) | A plugin that states ADIOS2's private layouts, and checks them at run time |
| [Long work in clients](long-work-in-clients.md) | Keeping leases and timeouts going during work on large index lists |
| [How an export records holes](holes-in-exports.md) | In the form in which the step was put: boxes, and packed runs along a list's own axes |
| [Which rows of an archive stand](archive-rows-that-stand.md) | The stream's record decides, and rows that are taken back are set aside |
| [Missing integers in an archive](marks-for-integers.md) | An array gains a mark when it first needs one |
| [How arrays are stored](stored-forms.md) | One list of marks, and a record of each array's stored type |
| [Judging an import](judging-imports.md) | Every step is judged before anything changes, and a restore's rewind has a kind of its own |
| [When an ADIOS2 stream ends](when-an-adios2-stream-ends.md) | What `Close` means for a program that appends |
| [A turn or a restart](adios2-turns.md) | How the ADIOS2 plugin knows whose run it is, with no launcher's variables |
| [The fate of each step](fates-of-steps.md) | Doubted and lost numbers, a restore's roll call, and why an export that missed a rewind has no fix |
| [What xarray misreads](what-xarray-misreads.md) | Missing times, and integers beyond 2^53 |
| [An archive's times, places and signs](archive-coordinates.md) | What CF's attributes mean for `--arrays`, means and maxima, and why CDO needs a conversion |
| [Converting to netCDF](convert.md) | How an archive becomes compressed netCDF-4 files |
| [Means by the calendar](calendar-means.md) | Days, months and years in every CF calendar, weighted by the time's bounds |
| [No wrong row stands](masked-rows.md) | Masking a period, the streams that a folder has left, and missed steps |
| [The netCDF layer's notes](netcdf-notes.md) | One durable record of legs, which stubs point into |
| [What a netCDF record holds](netcdf-records.md) | Written values never become fill, a short last record waits, and ranks agree where the library does |
| [What a launch must prove](netcdf-launch.md) | Marks for each opening, and archives that run while they have work |
| [Accounts and views](netcdf-accounts-and-views.md) | Nothing that another account could have made is trusted, and a view counts only if netCDF read it |
| [The model's own file](the-models-own-file.md) | One layout for views and converted files |
| [Whole rows, and joins](whole-rows-and-joins.md) | Which rows a dataset shows, and what a join refuses |

## Checking

| Decision | Outcome |
|---|---|
| [The simulator](simulator.md) | The real logic on a fake network, disk and clock, from a seed |
| [Tests on real processes](cluster-tests.md) | They ask for states, and assume no timing |
| [The history check](history-check.md) | Clients record hashes under faults, and a separate program judges them |
| [Checking past the promises](checking-reboots.md) | After any disaster, no loss in silence and none without need |
| [Making the history check strict again](stricter-history.md) | Eased rules are put back. It has partitions on one machine, and reboots after upkeep |
| [Mounts in the checks](mounts-in-the-checks.md) | Folders come and go under running nodes, in the simulator and in the history check. It has the soak of 0.4.0 |
| [A second reading](second-reading.md) | Verdicts on tests that had been eased, and on consensus and the migration |
| [The last checks of 0.3.0](last-checks.md) | What was run on the final code, and the seeds that still fail |
| [Promises that are narrower than they were](narrower-promises.md) | Each with its reason, and the limits that have no fix |
| [Keeping CI within its time](ci-time.md) | Files compile in batches, more tests run at once, and the sanitizers' builds and the linters work beside them |
| [An outside check of the promises](promises-checked-0.4.0.md) | Each promise of 0.4.0, against a record of over a million calls under faults |
| [A newcomer's trial](newcomer-trial.md) | Three tasks from the manual alone, and what was mended |
| [Runs at full size](full-size.md) | The 2 TB step, and a mesh of 20,480 producers, between machines |
| [Where the time goes](where-the-time-goes.md) | At full size the hosts are busy with packets, and the tail is a slow host's idle traffic |
| [The stall at full size](stall-at-full-size.md) | A typical host is at the limit, and the stall is a few slow machines' |
| [The soak of 0.4.0](final-soak.md) | 100,000 seeds lost no step. Three stalled, and one gave a wrong error |
| [A soak after the rules for room](soak-after-the-rules-for-room.md) | Twelve failures in 30,000 seeds |
| [A rack, and a busy model, between machines](between-machines-0.6.0.md) | Nothing is lost with a rack, but the stall and the model's cost miss their goals |
| [The final checks of 0.5.0](final-checks-0.5.0.md) | A record of calls, the simulator, and thousands of ranks under faults |
| [The final checks of 0.6.0](final-checks-0.6.0.md) | The promises, and a record of calls with batches, carriers, racks and netCDF |
| [Three seeds that stalled](three-stalled-seeds.md) | A known bug, a mistake of the simulator, and a drain that waited for releases |
| [Loosened tests](loosened-tests.md) | Each test that had been loosened, and each failure that was seen once, with its outcome |
| [Tests that fail now and then](tests-that-fail-now-and-then.md) | Half of the rare failures were bugs. The others waited for a weaker state than they relied on |
| [Fuzzing](fuzzing.md) | libFuzzer, with mutations of fields as well as bytes |
| [Reading the code whole](review.md) | It found faults in the handles and bindings, where the simulator does not go |
| [The benchmark's own cost](benchmark-overhead.md) | Cheap values and a cheap barrier |
