# Clients in detail

These cases go beyond [the manual](../../README.md#documentation).

## Runs, readers and seals

A put first waits for the other ranks' repeats: for 5 s if its run has not opened those ranks, and otherwise for the
step's `fill_timeout`. A refused put has no effect. So you can still continue the other run with `--name`, or rewind.
If a step already has parts of both runs, the message also says how to accept it.

Opening a writer **fences** every earlier writer of that rank, which shuts them out for good. Their puts and their
`Close` then fail with `fenced`, and the message names the new process and its host. Their acknowledged puts stay, while
a put that fails with `fenced` never takes effect. A put whose answer was lost, and whose step has since been freed and
forgotten, gets `already_freed` or `aborted` instead.

If a non-blocking put fails, a seal would turn its boxes into holes. So any other seal of that step gets `cancelled` until
you have repeated that put. If it took no effect, other boxes that cover the same cells will do, but not other index lists. If the put was refused for good, as for a wrong box, that holds only for seals that you started
before you took its error. To seal without a put that timed out, open the writer again.

Give each program its own group. If another reader of the same consumer opens and releases a step that a running reader
has not had, that one's `Next` fails with `fenced`. A restarted consumer only goes on where the last one stopped.
`sluice release` fences a reader only if `sluice next` or `sluice get` has opened that step for the consumer.
Likewise a script's `sluice next` fails once a program has read a step that the script had not opened, until it runs `sluice confirm`.

A rank is not late while it is still putting earlier steps, or while a put to another stream holds it up. That includes a
pause of up to 10 s before it tries a refused put again. Once a rank has begun a step, a non-blocking put holds it up only
while its program waits for some call of that client, or polls one. So a rank is never late because it waits for room. If its program
waits for that put, or polls it, the step's time stands still for all ranks with live writers, since they may be waiting
for this one. For other streams to count, open all of a rank's writers through one client, before it puts.

It is too late to give up once the step has completed and a rank of the group has opened it. The release then fails with
`conflict`, and you should open the step. In a group of several ranks, `sluice release` fails so as soon as the step has
completed.

The default is named `kDefaultTimeout` in C++, `SLUICE_DEFAULT_TIMEOUT` in C, `sluice_default_timeout` in Fortran and
`sluice.DEFAULT_TIMEOUT` in Python. Its value is 60.001 s, so that a timeout of exactly 60 s counts as your own.

- The writer keeps a copy, and adds it to the put that seals each step. So each step takes room and time for it, and
  `expected_bytes` must count it.
- A new writer must put its part again, even after a rewind, or it leaves holes. The ranks may divide the array differently.
  A put that fails with `aborted` or `already_freed` still counts for later steps.
- An equal repeat succeeds, and a hole equals the fill value. Other values, or another set of fixed arrays, fail with
  `conflict` by the step's last seal. A rewind allows them, and the steps that survive keep their own.

## Subscribers

| Option | Default | Meaning |
|---|---|---|
| `ranks` | 1 | How many ranks must release each step |
| `every` | 1 | The group takes the steps whose numbers are multiples of this |
| `arrays` | Any | It takes the steps that declare at least one of these arrays, and may read all of such a step. It can name up to 1,024. If steps came, and no step of the stream has had any, its readers get `no_such_array` at the end of the stream |
| `max_lag` | None | It [skips steps](#skipping) rather than stall the model. Without this option, nothing is ever skipped |
| `first_step` | See below | It begins at this step. The call fails with `already_freed` if this step or a later one has been released and freed |
| `from_oldest` | No | It begins with the backlog that other groups still hold, back to the last freed step that `every` would have taken |

A new group that would leave out a waiting step, or might skip one, is refused with `conflict`. If no other group will
want those steps, give it `from_oldest` or `first_step`. The steps before its first go on waiting. Steps that were waiting
when they were exported also wait after their import, beside any monitor that gave neither option.

## Skipping

With `max_lag=N`, at most N complete steps wait for the group. The group skips the oldest when another completes, and
also when a put needs the room. Complete or overdue steps that only such groups hold do not count towards a
`queue_limit`.

- All ranks see the same steps. A step that the group has begun is skipped only for its room, after all unopened ones,
  and only if it is deserted. That means that the group has one rank or is of workers, nobody has it pinned, and no
  script has fetched it. A later get of it fails with `already_freed`.
- A deserted step does not count towards N.
- The lag is that of the slowest rank. If one rank stops, the others read up to N + 1 more steps, or fewer if room is
  short. Then the whole group skips until that rank is back.
- The stream's [window](../../docs/admission.md) of memory grows by one step for each such group, so the step that it has open
  takes no room from the model. The model can still wait if memory has no room for that step, or if the group keeps
  several steps open.
- An unfinished step is skipped if it was given up, cut off by a rewind or
  [left behind by the model](calls.md#late-ranks), unless a group without `max_lag` holds it.

Each step that the group opens lists the steps that were skipped since the last one, as ranges. Every rank gets the same
list, even after a restart. At the end of the stream, ask the reader for the skips after its last step. If a group skips
over 4,000 unevenly numbered steps in a row, the oldest are given as one range, which includes the unused numbers
between them.

## Changing the options, and leaving

To change the options, subscribe again. The new ones apply from the oldest step that the group has not finished, and the
call returns that step. The group keeps any step that it has begun. Subscribing also ends any retirement of the group or
of its ranks, and a retired group then goes on with the next step to be declared. Starting one more worker does not.

`unsubscribe` lets go of all the group's steps, and its readers get `aborted`. A step that names no consumers then waits
for a subscriber again, unless a group without `max_lag` takes it. If the group that leaves had `max_lag`, any other
subscription that covers the step ends that wait. To discard such steps, `retire` the group instead. A group that returns
is still told of rewinds of the steps that it had read.

If you mistyped a group's name, subscribe the right name with `from_oldest` before you unsubscribe the wrong one. Check
the step that the call returns: a group with `arrays` cannot begin before a freed step that `every` would have taken,
since that step's arrays are forgotten. Read such a backlog under the wrong name.

### After the number of ranks has changed

With another number of ranks, each rank has another part to read. So all the new ranks get every step that the group had
not wholly released.

The old job may still be running, and would release steps of which it has read only its old part. To prevent that, the
group's opens, releases and confirmations now fail with `conflict` unless the caller has stated the present number of
ranks:

| Caller | How it states the number |
|---|---|
| A script | It gives `--ranks N` to `next`, `get`, `release` and `confirm` |
| A program | It opens its reader with the option `ranks`. The default is the number with which its own client has subscribed. A reader keeps the number that it was opened with |
| ADIOS2 readers, workers and `sluice archive` | They state one rank by themselves |

Subscribing with another number is a change too if the group had unsubscribed, or if only older steps declared it. So is
an import into a cluster where the group has another number. A stream remembers these sizes for as long as it exists,
and exports carry them. After a stream's first 256 groups, a new one may also be asked to state its size.

Sluice tells jobs apart only by their size. Two jobs of one size are [the same consumers](../../docs/model.md#consumers), and an old job that subscribes
again changes the number back.

## Faults and restarts

| Event | Effect |
|---|---|
| Nodes fail, or every host reboots | Subscriptions stay, because `subscribe` and `unsubscribe` return only once they are on disk. Lost steps are reported as to any consumer |
| [A loss is accepted](../../docs/recovery.md#missing-folders) | Subscriptions may be lost with their streams, so subscribe again |
| The stream is rewound | Subscribers are told as any consumer is. One that began later now begins at the rewind's step, but not before its `first_step`. Skips of discarded steps are forgotten |
| [Export and import](../../docs/export.md) | They carry subscriptions, releases, opens and unreported skips. A group that has already subscribed in the new cluster keeps its options there, and still gets every step that it held in the export |
| `sluice forget` | A stream with subscribers is forgotten only if it is closed, and they then go with it |

## Workers

A worker that has itself dropped a step gets `conflict` in place of the end, if no other worker takes that step within 3 s.
The error carries the step's number. Start another worker, or release the step by its number.

Python's loop waits for as long as the cluster answers, unless you give the worker a `timeout`. In the other languages,
call again after `not_yet`.

The stream needs room for one batch for each trainer, and one step more. Leave `num_workers` at 0, and do not wrap the
loader in anything that fetches ahead, since that would release steps before they are used. An iterator that you keep
in a variable still has its batch, so delete it before the next loop, which would stand by for those steps.

If you do open a worker in a loader's process, `stand_by` is off by default. The loader takes from its processes in
turn, so one that stood by would block the rest.

## Faults and restarts

| Event | Effect |
|---|---|
| A node fails | Workers keep their steps |
| Every host reboots | The steps that [survive](../../docs/recovery.md#salvage) count as delivered before, since the record of a first delivery may be lost. A later delivery of a durable step waits for the disks |
| A step is incomplete | The worker that waits for it gets `incomplete`. It calls again, or [gives the step up](../../docs/model.md#giving-up) for the group. While it waits in `Next`, the others take later steps. Otherwise they get the error too |
| The stream is rewound | Every running worker gets `rewound`. Others may have redone a step by then, so discard only results of earlier attempts. A new worker is told only if none has confirmed it |
| [Export and import](../../docs/export.md) | The group stays one of workers, and each step keeps the deliveries that it had at the export |

Each open step is in memory. To keep N workers busy, the stream needs room for N + 1 steps, and a `queue_limit` above N.
With `max_lag`, a step that was dropped or set aside does not count as lag, and is skipped only when a put needs its room.

An error that lasts, such as `producer_lost`, comes again at each of that reader's turns, so leave the reader out of the
next call. The call does not go past an unfinished step to that stream's later steps. It has a timeout of its own, and
sends a small message for every reader, all of which must belong to one client.

## Early puts and drafts

## When the copy is made

The copying starts at once, even while the step has no room or the writer's earlier puts are running. Only a put that
carries no declaration must first wait for the step to be declared and to have room.

Copying runs at a low priority until you wait for it. It then runs on your thread, and a large put uses up to three more
if the process may use those cores. The sending that follows has a low priority too, so leave it a core where you can.

## If the put fails

A put outlasts lost nodes and waits for room, but only until its timeout. If it fails, your arrays have already changed,
so do not start it again from them. Call `retry`, which repeats the put from its buffer and waits for it. `retry` takes
a timeout of its own, and may be called again.

If the arrays did not fit in the buffer, `retry` fails with `invalid_argument`. But in that case `wait_copied` has
already given you the put's error, while the arrays still had their values.

If several puts of a step have failed, retry them in their order. A sealing put [gets `cancelled`](../../docs/model.md#puts-and-seals)
until the earlier ones have succeeded.

## ADIOS2

The [engine](../../docs/adios2.md) needs no setting. While the link is the limit, it packs each block of 64 KiB or more as `Put`
copies it, so a rank holds about half of its step until `EndStep`. Nothing is sent or committed before that.

To pack and unpack the blocks costs about a core-second for each GB. So the copy is plain whenever a quarter or more of
the rank's last step [was sent raw](../../docs/precision.md#packing), as it is with noise or on a fast link. The first step is packed unless
all nodes are on the rank's own host. `SLUICE_PACKING=on` packs every step's copy, which suits a rank that is short of
memory, and `off` packs none.

An add of up to 512 KiB is copied into the draft's buffer of 4 MiB, and waits only if that is full. A larger add is not
copied, so it waits until it is saved, unless you give it [a buffer](../../docs/early-puts.md) of its own. An add of a fixed array waits too, and so does
the first add of a draft that has no declaration. A rank that keeps adding is not late.

A writer's waiting non-blocking puts of one step leave together, if each has at most 512 KiB. Each keeps its own outcome and
timeout. One that does not seal waits up to 5 ms for the next, and 50 ms in all, unless you wait for a call. So start them all, and
then wait for them. A blocking put always pays for its own round trips.

## Packing and conversions

| Case | What the client does |
|---|---|
| The put's fragments queue for the link, as when many ranks share one | It packs them all |
| The link takes them as fast as they come, as for one rank on a fast link | It sends them raw. Between these two cases, it packs as many as it can while keeping the link busy |
| The nodes are on its own host | It sends them raw |
| The stream still has two earlier steps, and an eighth of memory or of its quota is in use | It packs on any link, to save room, unless a `queue_limit` keeps the stream within half of that memory |
| The step is being [imported](../../docs/export.md) | It packs, since the first cluster may have held it packed |
| A fragment would shrink by less than a sixteenth, as noise does | It stays raw, and fewer of the next ones are tried |
| A put has up to 8 KiB | It usually travels raw, with its request for room |

A reader fetches whole packed fragments, and unpacks the blocks that it needs. For a thin selection the node unpacks
them, and sends only what was selected. That costs the node several times what gathering from a raw fragment does, and
from flash it reads the whole fragment.

Each block carries a checksum of the bytes that the producer had, and whoever unpacks it checks that. So a bug in the
codec, or faulty memory while packing, cannot give a wrong value. The get fails with `system` instead. The producer does
not unpack what it sends, so it would not notice such a fault itself.

| A float64 | Becomes |
|---|---|
| From 1.2e-38 to 3.4e38 in size | The nearest float32, which errs by at most 2<sup>-24</sup> of it |
| Smaller | The nearest float32, which errs by at most 7.1e-46 |
| Larger, and finite | An error, unless it is a mark. The put or get fails with `invalid_argument`, and such a put stores nothing |
| Infinity or NaN | The same. A NaN is made quiet, and keeps the top of its payload |
| A mark | The nearest float32 that is finite, and is not 0 unless the mark is |
| Another value whose nearest float32 is a mark | The next float32 that is no mark, so beside a single mark it errs by up to twice as much |

A number such as `1e20` is not quite the same in float32 and in float64. If it is the fill value of a `float32` array,
the model's float64 `1e20` still counts as a mark. For a mark of more than six digits, give the array a float64
`_FillValue`.

When you read that array as float64, each value stays the same number, so the fill value comes as 1.00000002e20. To get
`1e20` back, declare it as a float64 `_FillValue` too.

ADIOS2's `KeepBits` is a list such as `12, salt:16, depth:0`. The bare number is for every array of floats that is not
named, and 0 keeps all bits. Single values and attributes are never rounded. A variable's marks are its two attributes,
so define those first: `EndStep` throws if one comes after a step that may have held its value, rounded.
`Min` and `Max` are rounded as the values are. A variable that gets more bits than the bare number must be
defined, on some rank, by the first `EndStep` that rounds another. Otherwise that call throws, since the name may be
misspelt.

An element is one byte, which is 0 for false. Sluice returns the bytes that were put. Intel's Fortran compilers need
`-fpscomp logicals` to write true as 1, which other languages expect. Fortran's default `logical` is wider, so put
`logical(mask, c_bool)`.

xarray masks only the holes of such an array, whatever its fill value, since both true and false are data. In an
[archive](../../docs/archive.md), an element's mean is the share of steps in which it was true.

A call keeps the memory that the tensor had when the call began. As after `.numpy()`, PyTorch then refuses to resize
that storage. A tensor of another library must not be resized while a call uses it.

PyTorch moves a tensor's memory when it first shares it with another process, as a queue or a loader does. `start_put`
therefore copies a tensor that is not shared yet. To spare that copy, call `share_memory_()` once beforehand. Call it
also before you give a tensor to a queue and then `put` or `read` it, since the queue moves it on another thread.

## Index lists and thin reads

The lists are checked when a decomposition is first used, and the step's last put waits for that. A stream remembers the
last 16 decompositions that passed, so later steps are not checked again.

The nodes share the work of checking the lists and sorting them by cell, so what a reader fetches grows with its own
cells, and not with the mesh. A client reads all the lists itself, once for all its gets, only in these cases:

- The step has fewer than 32 producers, and fewer than 32 consumers.
- The get touches at least half of the cells.
- Some lists are lost, or the nodes cannot reach each other.
- The lists do not fit in the nodes. They get the free part of [the ledger's memory](../../docs/limits.md#the-ledgers-memory), and
  up to a sixteenth of the memory for data, if that is free. The nodes together need up to 32 bytes for each run of
  consecutive indices, and each node needs up to 150 bytes a put.
- One array is put with lists for different axes. This affects only the check.

`--select` takes integers, slices and `...` as NumPy does, but no negative step. Each line of `--points` has indices
along the array's last axes, such as `14 9`, and `--select` is then for the axes before those. Spaces, commas or
semicolons separate the indices, `#` begins a comment, and what `numpy.savetxt` writes and a spreadsheet's CSV are read too, up to 1 GiB. The points make the
output's last axis. An empty cell, a spreadsheet's error such as `#N/A`, a `"1,010"`, and a `1.000` that could be a thousand are refused.

| Case | Cost |
|---|---|
| Each fragment of 256 KiB that is touched | Its request, and up to about 50 bytes of reply. A list takes 1 to 3 bytes of request for each of its entries there |
| Each put within the selection's bounds | About a byte for each of its fragments, to say where they are. A list with far fewer points than there are tiles pays only for the tiles that hold them |
| Over 4,000 separate pieces in one fragment | Naming them would cost more than sending them, so everything between them comes too. Use an index list instead |
| A fragment whose node is down or [slow](../../docs/networks.md#slow-and-silent-nodes) | It is rebuilt from parity. Each of up to 8 nodes then sends as many bytes as are wanted of it. For statistics, or where one fragment of the stripe is shorter, they send all from the first wanted byte to the last. If it is packed, they send whole fragments |

## Languages

- When `put` returns, you may change the arrays.
- Put all of a rank's arrays in one call. If they start at different places, pass a list of
  `sluice.Piece(name, data, start)` instead of a dict. If you need several calls, pass `seal=False` to all but the last.
- Give pieces and names in a list, a tuple or a dict. A generator or any other iterable raises `TypeError`, since a
  repeated call might find it empty.
- Data must have the declared [element type](../../docs/element-types.md), in native byte order, unless the array is
  [convertible](../../docs/precision.md#float64-as-float32). You can put a [CPU tensor](../../docs/element-types.md#tensors) too. For a masked
  array, put its `.filled(value)`.
- Axes are matched by position, not by name. An xarray object is refused if it has a declared axis in another position.
- The `with` block closes the writer, and the stream ends once all ranks have closed. If the block raises, readers get
  `ProducerLostError` instead. Call `writer.detach()` to leave the stream open for another process.
  If an [early put](../../docs/early-puts.md) has failed, the writer outlasts its block, so that you can `retry` and `close`.
- In a step with one participant, an `xarray.Dataset` that is put without `start` also brings those of its coordinates
  that are declared, unless you put them yourself. They go with the seal. Without the declaration, even `start_put` then
  waits until the step is declared and has room.

A blocking call runs on the caller's thread. The client also has threads of its own:

- One renews its lease.
- One serves non-blocking calls. Its nice value is 10 above the program's, and a caller that waits takes over its work.
- Up to three help with a put or get of 32 MiB or more, unless the process is bound to one core.
- One more runs only during slow work, such as sorting large index lists, finding holes, reading the cluster file or
  looking up a host's name.

A call that runs out of memory gives `SLUICE_SYSTEM`. If its message says to connect again, every call of that client
fails from then on, and its writers count as lost.

| What is refused | What to write instead |
|---|---|
| A piece that is made from a section of components, such as `cells%depth` | Give the section directly to `put` or `get`, for which gfortran copies it |
| A pointer to such a section, or an associate name for one, wherever numbers are expected | Give the section itself |
| Such a pointer as `dims`, or as an attribute's texts | Copy the texts to an ordinary array |
| As `start`, `count` or `every`, a pointer that is only declared with `=> a` or `=> null()`. The compiler leaves both null | Associate it in a statement, or leave the argument out |
| A list of numbers that is an array of assumed size | Give its range |
| A list of numbers that is an empty temporary, such as an empty `pack` | Assign it to an allocatable array first |
| An empty list of texts in `set_attribute`, under any compiler | Call `set_empty_texts` |

## ADIOS2

Ranks may take turns to append, on smaller communicators, once they have opened the stream together. With `FirstStep` they
need not open it together, if you start them with [`sluice run`](../../docs/runs.md). Ranks that have never opened the stream then go on
with the run that has their name, their `FirstStep` and their job's size. They restart it instead if they include the rank
that began it, as a job's I/O ranks do.

If a stream ends without having had a step, its readers get one that has only its attributes, as with BP5. If its IO has variables,
that step takes no number, since an `Append` may yet bring the first output. The ledger then keeps the attributes for
every ADIOS2 reader until the next run. If they pass 64 KiB, or it needs the room, the reader's `BeginStep` throws once.

| What threw | What follows |
|---|---|
| A writer's `EndStep` | It throws on every rank, and the engine takes no more steps. `Close` then does not end the stream |
| A reader's `BeginStep`, or its deferred gets | The step is not released. `EndStep` throws on every rank, and the next `BeginStep` gives the step again |
| Another read: a `Get` itself, or a question about blocks | The same, unless that call has succeeded since. After a get that was refused, any get of its variable will do |
| A reader's `EndStep`, as it released the step | It throws on every rank. The next `BeginStep` or `Close` repeats the release |

After a failed `EndStep`, open the stream with `Append` to put that step again, which discards what was put of it. If
other ranks have appended since, the writer goes on after their steps instead, and the failed step stays if it was
complete. If the step has been read, and the plugin can no longer tell who put it, `Append` throws once and then goes on
after it.

Either side may use Sluice's own API instead. Each variable is the array of the same name, and a reader program is rank
0 of its group. A local array's blocks lie end to end, and two arrays whose names start with `adios2:` hold the
metadata. An array has its variable's `units`, `calendar`, `scale_factor`, `add_offset`, `_FillValue`, `missing_value`,
`_Unsigned` and valid range, so exports and archives decode it rightly. It also has those that
[name its coordinates](archive.md#times-and-places). Their separator may be `/`, `::`, `:`, `.` or
`@`. What nobody put reads as its `_FillValue`, or else its `missing_value`, or else 0.
An array of `long double` is one of `uint8`, with a last axis for the 16 bytes of each element.

If a step was put without ADIOS2, an ADIOS2 reader does not see its attributes, or scalars that were not put and have no
fill value. [The nodes compute](../../docs/thin-reads.md#statistics) its `Min` and `Max` in `BeginStep`, so no values move. They
leave out holes and NaNs, but count a fill value that was put, as ADIOS2 does. Holes read as the fill value, or as 0.

The same holds if a program edits an ADIOS2 step and puts it on to another stream. If it passes on the two `adios2:`
arrays too, ADIOS2 readers still see the attributes, the strings and the local arrays' blocks.

## The command

`--wait` says how long a command keeps trying. It does not count time spent waiting for a pipe, or suspended. `get`,
`archive`, `export` and `import` allow that time afresh for each part that they move. Without the option, `put`
[goes on as long as bytes move](../../docs/model.md#timeouts). However short `--wait` is, a command still allows up to 1 s each
for connecting, for each of its calls and for its goodbye.

| Commands | Default `--wait` |
|---|---|
| `status`, `top` | 10 s |
| `up`, `add` | 2 minutes |
| `node`, `wait`, `down` | 5 minutes |
| `drain`, `remove` | 10 minutes |
| All others | 60 s |

Ctrl-C, `SIGTERM` and `SIGHUP` let a command clean up. A second Ctrl-C ends it at once, and can leave behind the
temporary file of a `get` (`.sluice-*`) or the folders of a `bench`.

`put` reads its files in place, and reads them again before it seals. If a file changes before the put ends, even in its
name or permissions, the command exits with 1 and does not seal. Abort that step, or rewind to it. The file `-` is
standard input. A pipe is held in memory, and is refused if it goes on past the end of the step. `put` reads an
inherited pipe only once the step has room. If it fails after reading any pipe, it exits with 1 and not 75, since a
repeat would not have those bytes. If the stream is rewound while it is still reading a pipe, it puts nothing.

Every node keeps the history in memory, for up to 1,000 steps of a stream. A step takes about 400 bytes. A node allows
the history 256 KiB, and 1 MiB more for each GiB of its memory, up to 16 MiB. When that is full, it drops records from
the streams that have the most and the oldest.

The history survives the restart of a node and a change of leader. Restarting all nodes may lose it, and an export
leaves it out.

Times come from the leader's clock, and never go back. If the hosts' clocks differ, a step that spans a change of leader
can seem longer by that difference. After a leader whose clock was ahead, `declared_at` stays ahead by as much, but
later durations are right.
