# Both targets between machines

Two questions are left that one machine of 32 cores and 125 GiB cannot answer.

1. **Do 20,480 + 4,096 ranks work on a mesh, behind a backlog, with no flash?** On one machine they must share clients, which hides what 24,576 leases, plans and sets of connections cost, and the mesh had 2 million cells
   where the target has 335 million. Release 0.3.0 stalled for 87 s behind six steps on 52 machines. The same 52 should answer it: 32 of 4 cores with four nodes each, and 20 of 8 cores for the ranks.
2. **Does a step of 2 TB work, with default timeouts, while a machine is destroyed?** It needs 2.26 TB of memory for one step, so about 96 machines of 32 GiB.

The first cluster left part of question 1 open. With a client for each rank it had 1,229 clients on a host, ten times the target's most, and was very slow. **Is that the number of clients, or their density?**
The same 32 staging machines with 192 rank hosts of one core, and so 128 ranks on each, will tell.

Question 2 is first asked at an eighth of its size: 12 nodes and 4 rank hosts, each with its full share of bytes. **Do arenas of 28 GiB, and 128 ranks that queue for one link with 62 GB, work within default timeouts?**
This machine has too little memory to say, and a mistake at full size would cost eight times as much.
