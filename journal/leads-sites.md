# Leads: networks, hosts and launchers

What testers suspected, and what became of it. A link leads to the bug's page, which names its test.

| Lead | Outcome |
|---|---|
| Over 512 clients of a host are not held back | Fixed: [crowded_host_chokes_its_link](bugs/crowded_host_chokes_its_link.md). Not run again on a network that is short of packets |
| A put that moves times out | Fixed: [slow_link_times_out_moving_put](bugs/slow_link_times_out_moving_put.md). What is left is open: [lossy_link_doubles_puts](bugs/lossy_link_doubles_puts.md) |
| A program that cannot reach the nodes is told why only at its timeout | Open: [blocked_program_is_told_late](bugs/blocked_program_is_told_late.md). A caller that gives a shorter timeout is told then: `test_nodes_that_reach_nobody_say_so` |
| Metrics need IPv4 | Open: [metrics_need_ipv4](bugs/metrics_need_ipv4.md). The node says so |
| An archive goes on over a deleted or damaged open chunk | Tried again: one deletion and six flipped bits in rows each gave exit code 6 |
| An inherited `PMI_SIZE` or rank | Fixed: [nodes_take_the_id_of_the_outer_shell](bugs/nodes_take_the_id_of_the_outer_shell.md) |
| `durable` ignores failure domains | Fixed: [durable_step_needs_one_hosts_disk](bugs/durable_step_needs_one_hosts_disk.md) |
| A lookup thread for each connection | Fixed: [slow_name_server_stops_every_connection](bugs/slow_name_server_stops_every_connection.md) |
| `WriteText` does not sync the folder | It does now, by reading |
| Nodes with unrelated names share a machine's memory | [Argued before](real-sites.md). Not tried again |
| `GatewayLink::Choose` dials a dead node again | Tried with two of five nodes hung, and the others restarted: in the two runs in which those had a leader at once, a put took 0.2 s. By reading, a dead node is dialled only after three failures in a row |
| A command overran its timeout under faults | Ruled out: 25 commands with `--wait 2`, while one to five of five nodes were paused, took at most 2.6 s |
| A put whose connections are reset leaves fragments | True, for a while. With one packet in 25 answered by a reset, a put of 8 MiB ended well. The nodes held 32 MiB for its 12, and 12 when looked at 15 s later. Another stream's put went through |
| A fifth stream gets `too_large` beside 22,000 pins | Not reproduced: beside 7,440 writers and 22,000 open steps on nodes of 64 MiB, all through one client, its put succeeded |
| A client reads its cards only once | No harm was found: a client whose only card was replaced by one on another network put again within 0.5 s |
| One restart with `--interface lo` outlasts later ones | Open: [restart_keeps_unreachable_address](bugs/restart_keeps_unreachable_address.md) |
| A card that loses 30% of its packets is taken back | Slow, and no more: 262 steps of 4 MiB in 15 s, against 968 without the loss. All were right |
| A million points of 60,000 boxes take over 25 s | Ruled out: in Python they took 0.5 s, and were right |
| The list of a host's shared segments fills after 1,024 kills | True: it grows by one entry whenever all of a host's clients of one cluster are killed. With a full list a put still succeeded. By reading, the host's ranks then no longer share one budget |
| Peers reach two cards of one subnet through one | Not tried |
| `clean --discard` leaves empty folders on FUSE | Ruled out for flash folders on bindfs: nothing was left |
| NFS hides an export's files, or does not lock `cluster.json` | Tried on two FUSE mounts that remember a missing name for 30 s: an export of three steps in two parts took 30 s, and its import had all three. Real NFS and the lock were not tried |
| With `ip_nonlocal_bind`, every address seems the host's own | Open, as the same bug: [restart_keeps_unreachable_address](bugs/restart_keeps_unreachable_address.md). Three such hosts did count as three |
| Containers with a new `boot_id` look rebooted | Open: [new_boot_id_counts_as_reboot](bugs/new_boot_id_counts_as_reboot.md) |

## Review of the limits

Another model judged each argument, by reading.

| Limit | Verdict |
|---|---|
| The reason comes only at the timeout | It holds. A call that neither prints nor ends cannot speak, and the caller chooses the timeout |
| Metrics need IPv4 | A fix is left to try. Build CivetWeb with IPv6 from its source, which could be fetched as libraft's is |
