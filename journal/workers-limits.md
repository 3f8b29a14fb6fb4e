# Limits for workers

A worker that hung renewed its lease from the library's thread, and so kept its step for ever. A step that crashed its workers came back for ever. The manual
told users to count deliveries and release such a step unread, which drops data.

## Where the limits live

These were weighed by reading. Only the last was built.

| Option | Verdict |
|---|---|
| Terms of the group, with a clock on the leader | Needs a clock for each claim that outlasts elections, a rule for workers that disagree, and a command to retry a step |
| Each worker's own, with the clock in its client | The thread that keeps a hung program's lease alive can as well end its pin. If that thread stops too, the lease lapses in 3 s |

So a worker passes over a step that has reached its own limits, and the ledger only notes in the claim what the last worker's were, for the status. To retry
needs no new call: start a worker with wider limits. The client looks at each renewal, so the limit may be passed by 0.4 s, and no step costs a timer.

## What happens at a limit

- An overrun alone sets the step aside. Otherwise a step that hangs its worker would hang them all in turn. With both limits, it uses up one delivery.
- Gets fail after an overrun, since a get restores a pin, and a program that loops on one would keep the step. A release still succeeds unless another worker
  has taken the step, so late work is not wasted.
- With a limit on deliveries, a worker may be given a step that it dropped itself. Otherwise a lone `sluice work --max-deliveries 3` would try once. The cost is
  that a worker on a bad host can use up a step's deliveries. The step is then kept, and not lost.
- An error at once would end every worker's loop for one bad step. So it comes in place of the stream's end, and the status names the step meanwhile.

Neither limit has a default. No time suits all work, and any number of deliveries would break a program that has a higher limit of its own, or a trainer
that leaves its loop early many times.

## What a second pair of eyes found

`sluice work --time-limit` gave its command a process group, so that it could kill its children too. From a terminal, that is a background job: `stty -echo` was
stopped, and its step set aside. The command now has a session of its own. It can use the terminal that it inherits, but cannot open `/dev/tty`.

No step was freed unread, under any of the three mixes of limits. Four workers overran, dropped and released late through rewinds and the leader's death. Steps
that were set aside outlasted a restart of all nodes and a reboot of each in turn. A late release after a rewind gets `rewound`.

An export carries the count of deliveries, but no limits. So after an import the status names no step, and one that had only overrun is tried once more.

## Tests

`bindings/python/tests/test_worker_groups.py` has both limits and the command. In the simulator, the workers of about half of the streams have a time limit near
their usual pace, and take their own steps again.
