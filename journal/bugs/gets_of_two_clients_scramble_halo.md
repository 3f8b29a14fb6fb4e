# gets_of_two_clients_scramble_halo

**Found by** a model, testing the clients.

**How it showed.** Two threads, each with its own client, got tiles that share a halo from a step with index lists. Cells had other cells' values.

**Cause.** Such a get uses its target as scratch space, and only one client's gets took turns.

**Fix.** All of a process's do.

**Cost.** A get looks every millisecond while it waits for another client's, and that time counts towards its timeout.

**Tests.** `test_gets_of_two_clients_scramble_halo`.
