# Admission, and when to spill

## Admission

A step is admitted whole, so that newer steps can never take a late rank's room. What took thought
was what "room" means.

- **A sum over nodes is wrong.** A stripe needs room in k + m different domains, so a node whose flash
  has failed, or one much larger than the rest, makes the sum a lie. Room is therefore what stripes of
  that width can use of each domain's free bytes, after dropping the roomiest domain and setting aside
  the fullest one's contents for repair. That reserve is the largest cost: on 9 nodes of 512 MiB,
  acknowledged bytes fill 66.7% of raw memory, and would reach about 76% without it.
- **No order may deadlock, and the future is unknown.** If steps 5, 6 and 7 fill memory before anyone
  declares 4, an in-order reader waits for ever; so does a stream that first appears behind another's
  backlog. Three rules cover it: a stream's oldest step may use the repair reserve; it may revoke empty
  newer reservations; and a backlog leaves room for one step wherever there is a gap in its numbers or
  another stream is idle. A stream that numbers its steps 10, 20, 30 always has a gap, and so gives up
  one step of backlog. I accepted that.

## When to spill

The design says to copy as soon as readers lag. Taken as "two complete steps exist", that fires
constantly at full throttle, when readers free a step every 100 ms and flash could only slow them.
Lag is therefore a time: the stream has freed nothing for 500 ms, and memory is half used.

The first version passed the hold itself in `lagging-analysis` and then never recovered: the worst
stall was 930 to 1,530 ms against a median of 40 to 90, and 1.4 to 3.1 GiB were spilled for a hold of
three steps. Flash there takes 0.94 s to write a step and 0.85 s to read one, and a step comes every
second, so doing both is slower than the model. Reading one step back counted as lag, which started
the next spill, which slowed the read. Two changes broke the loop:

- Nothing new is spilled while the oldest step is being read from flash, unless a producer is waiting.
- Eviction prefers a buffer that is wholly on flash. Before, it took the newest from whichever nodes had
  finished, found that too little, and took an older one as well, so that both had to be read back.
