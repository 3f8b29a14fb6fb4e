# Puts that only wait

**Problem.** A gateway keeps only half of its places for calls that wait. It answered the other puts at once, and each asked again twice a second. 65,536 ranks in 16 clients, behind one unread step on 4 nodes, kept over two cores busy.

**Choice.** Of a client's puts that were turned away from one step, one goes on asking. The rest sleep until any put of that step is granted room, the asker ends, or their own timeout comes. Every 20 s all ask once,
since a put may have an answer of its own to get. So a sleeping put whose rank has been taken over hears of it up to 20 s late.

Single runs on a busy machine, at `-O1`:

| Change | Clients' cores | Control threads busy |
|---|--:|--:|
| None | 2.3, 2.1 | 16%, 13% |
| One asker for each step | 0.4 | 3% |
| Also, a running put points to its writer's attendance, where each ping looked it up | 0.6 | 4% |
| Also, a tick walks the calls only once the earliest deadline has passed | 0.3 | 3% |

After the first change, those two walks were the top of the clients' profile. The gain of the second is lost in the machine's noise.

| Option | Why not |
|---|---|
| More places at the gateway | Each takes 2 KiB, and the number of ranks has no bound |
| A request that waits for a step's room, for a whole client | It would also wake the puts sooner. But it needs a place too, so polling would remain for many clients |

Neither was built.

**What is left.** Each ping still lists every writer that is kept waiting. Ranks that each have a client of their own still each ask twice a second, once the places are taken.
