# Leads: networks, hosts and launchers

What testers suspected, and what became of it. A link leads to the bug's page, which names its test.

| Lead | Outcome |
|---|---|
| Over 512 clients of a host are not held back | Fixed: [crowded_host_chokes_its_link](bugs/crowded_host_chokes_its_link.md). Not run again on a network that is short of packets |
| A put that moves times out | Fixed: [slow_link_times_out_moving_put](bugs/slow_link_times_out_moving_put.md). Five puts and gets of 3 MiB through 2 Mbit/s with a queue of 16 kB ended well before and after. They sent 82 MB before, and 58 and 67 MB after, where 24 to 31 would do. That rest was not traced |
| A program that cannot reach the nodes is told why only at its timeout | A limit. A library that never prints can speak only by ending the call, and a network may heal. A caller that wants to know sooner gives a shorter timeout, and is told then: `test_nodes_that_reach_nobody_say_so` |
| Metrics need IPv4 | A limit of Debian's libcivetweb. The node says so: [ipv6_node_does_not_start](bugs/ipv6_node_does_not_start.md) |
| An archive goes on over a deleted or damaged open chunk | Tried again: one deletion and six flipped bits in rows each gave exit code 6 |
| An inherited `PMI_SIZE` or rank | Fixed: [nodes_take_the_id_of_the_outer_shell](bugs/nodes_take_the_id_of_the_outer_shell.md) |
| `durable` ignores failure domains | Fixed: [durable_step_needs_one_hosts_disk](bugs/durable_step_needs_one_hosts_disk.md) |
| A lookup thread for each connection | Fixed: [slow_name_server_stops_every_connection](bugs/slow_name_server_stops_every_connection.md) |
| `WriteText` does not sync the folder | It does now, by reading |
| Nodes with unrelated names share a machine's memory | [Argued before](real-sites.md). Not tried again |
| `GatewayLink::Choose` dials a dead node again | By reading, it does so only after three failures in a row, when the map may be stale. That costs one wait of up to 4 s each time. Not tried |
| A command overran its timeout under faults | Not tried. [Known causes](site-limits.md) are mended, and a starved process overruns by design |
| A put whose connections are reset leaves fragments | Not tried |
| A fifth stream gets `too_large` beside 22,000 pins | Not tried |
| A client reads its cards only once | Still so, by reading. Not tried |
| One restart with `--interface lo` outlasts later ones | Not tried |
| A card that loses 30% of its packets is taken back | Not tried |
| A million points of 60,000 boxes take over 25 s | Not tried |
| The list of a host's shared segments fills after 1,024 kills | Still so, by reading. Not tried |
| Peers reach two cards of one subnet through one | Not tried |
| `clean --discard` leaves empty folders on FUSE | Not tried |
| NFS hides an export's files, or does not lock `cluster.json` | Not tried |
| With `ip_nonlocal_bind`, every address seems the host's own | Not tried |
| Containers with a new `boot_id` look rebooted | Not tried |

## Review of the limits

Another model judged each argument, by reading.

| Limit | Verdict |
|---|---|
| The reason comes only at the timeout | It holds. A call that neither prints nor ends cannot speak, and the caller chooses the timeout |
| Metrics need IPv4 | A fix is left to try. Build CivetWeb with IPv6 from its source, which could be fetched as libraft's is |
