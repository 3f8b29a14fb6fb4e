# slow_name_server_stops_every_connection

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** With one of two name servers down, no new client reached the cluster, though every name resolved in 5 s.

**Cause.** Each connection looked its name up anew, and its caller hung up before the answer came.

**Fix.** A process runs one lookup for each name, keeps the answer, and refreshes it behind later connections. A new client returns to the first node
that it tried after every five that were silent, since in a large cluster each new name would be slow. Longer timeouts were rejected, as they delay
every failover.

**Test.** `test_slow_name_server_stops_every_connection`.

**Cost.** The first connection after a name has changed its address goes to the old one.
