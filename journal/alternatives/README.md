# Alternatives

Options that were built and lost, and the switches with which they were measured. The code is rough, and each patch applies to one
old commit:

```sh
git worktree add ../trial 0fdcd93
git -C ../trial apply "$PWD/journal/alternatives/flow/credit-from-nodes.patch"
```

Each base below passes `git apply --check`. That does not show that the result builds, or that the figures were taken at that very commit.

| Patch | Base | Entry |
|---|---|---|
| [copy-all-ahead.patch](copy-all-ahead.patch) | `768703e` | [eviction-debt](../eviction-debt.md) |
| [cost-per-byte/always-hand-off.patch](cost-per-byte/always-hand-off.patch) | `e0efc64` | [client-threads](../client-threads.md) |
| [cost-per-byte/kept-and-larger-pipes.patch](cost-per-byte/kept-and-larger-pipes.patch) | `2b188c7` | [lending](../lending.md) |
| [cost-per-byte/sockets-windows-and-scheduling.patch](cost-per-byte/sockets-windows-and-scheduling.patch) | `c18fcce` | [cost-per-byte](../cost-per-byte.md) |
| [equal-bytes-cut.patch](equal-bytes-cut.patch) | `e1cc6f5` | [racks](../racks.md) |
| [evict-after-15-s.patch](evict-after-15-s.patch) | `768703e` | [eviction-debt](../eviction-debt.md) |
| [evict-least-recently-used.patch](evict-least-recently-used.patch) | `0fc8624` | [admission-and-spill](../admission-and-spill.md) |
| [later-steps-keep-to-caps.patch](later-steps-keep-to-caps.patch) | `94143fa` | [steps_declared_ahead_pass_quota](../bugs/steps_declared_ahead_pass_quota.md) |
| [packing/choice-switches.patch](packing/choice-switches.patch) | `59448f2` | [packing](../packing.md) |
| [packing/core-waits.patch](packing/core-waits.patch) | `a4a1d6c` | [two-slowdowns](../two-slowdowns.md) |
| [packing/missed-goals-switches.patch](packing/missed-goals-switches.patch) | `bee9dd3` | [missed-goals](../missed-goals.md) |
| [flow/backlogs-give-way.patch](flow/backlogs-give-way.patch) | `092da56` | [ensembles](../ensembles.md) |
| [flow/puts-first-switches.patch](flow/puts-first-switches.patch) | `f6fff2d` | [puts-first](../puts-first.md), [heeding-loss](../heeding-loss.md) |
| [flow/credit-from-nodes.patch](flow/credit-from-nodes.patch) | `0fdcd93` | [flow-control](../flow-control.md) |
| [flow/least-survey.patch](flow/least-survey.patch) | `1df479b` | [cost-of-0.6.0](../cost-of-0.6.0.md#the-slower-get-with-64-nodes) |
| [flow/noisy-host.patch](flow/noisy-host.patch) | `2f0282e` | [noisy-hosts](../noisy-hosts.md) |
| [flow/first-step-switches.patch](flow/first-step-switches.patch) | `768703e` | [first-step](../first-step.md) |
| [gap-between-batches.patch](gap-between-batches.patch) | `7c6b064` | [scale](../scale.md) |
| [flow/surveys-and-repair.patch](flow/surveys-and-repair.patch) | `e1cc6f5` | [lanes](../lanes.md), [queues-beyond-the-host](../queues-beyond-the-host.md) |
| [flow/passing-reads-and-lanes-switches.patch](flow/passing-reads-and-lanes-switches.patch) | `24ebfed` | [cost-of-0.6.0](../cost-of-0.6.0.md#traced-for-070), [lanes](../lanes.md#fast-hosts-again) |
| [flow/later-pings.patch](flow/later-pings.patch) | `c988e37` | [lanes](../lanes.md) |
| [hosts/combined-puts.patch](hosts/combined-puts.patch) | `d4da535` | [combined-puts](../combined-puts.md) |
| [hosts/eager-combining.patch](hosts/eager-combining.patch) | `5e80d83b` | [combined-puts](../combined-puts.md) |
| [hosts/waits-before-offering.patch](hosts/waits-before-offering.patch) | `d4da535`, after the patch above | [combined-puts](../combined-puts.md) |
| [index-lists/no-shuffle.patch](index-lists/no-shuffle.patch) | `945c367` | [index-lists](../index-lists.md) |
| [latency/gaps.patch](latency/gaps.patch) | `5a41afc` | [scale](../scale.md) |
| [latency/hop-switches.patch](latency/hop-switches.patch) | `f9e020e` | [hops](../hops.md) |
| [latency/join-neighbours.patch](latency/join-neighbours.patch) | `b6945d5` | [small-steps](../small-steps.md) |
| [latency/one-machine-switches.patch](latency/one-machine-switches.patch) | `e8c8d0f` | [scale](../scale.md) |
| [latency/porter.patch](latency/porter.patch) | `6a7151e` | [small-steps](../small-steps.md) |
| [latency/second-round.patch](latency/second-round.patch) | `a33247d` | [small-steps](../small-steps.md) |
| [latency/three-chains.patch](latency/three-chains.patch) | `faa3dac` | [small-steps](../small-steps.md) |
| [latency/variants.patch](latency/variants.patch) | `6a76611` | [small-steps](../small-steps.md) |
| [memory-traffic/first-switches.patch](memory-traffic/first-switches.patch) | `faa3dac` | [memory-traffic](../memory-traffic.md) |
| [memory-traffic/lent-ring-and-bursts.patch](memory-traffic/lent-ring-and-bursts.patch) | `aab385a` | [memory-traffic](../memory-traffic.md) |
| [memory-traffic/second-switches.patch](memory-traffic/second-switches.patch) | `f9b0991` | [memory-traffic](../memory-traffic.md) |
| [memory-traffic/staging-switches.patch](memory-traffic/staging-switches.patch) | `bf80423` | [memory-traffic](../memory-traffic.md) |
| [network/discount-late-grants.patch](network/discount-late-grants.patch) | `b686b71` | [bytes-in-flight](../bytes-in-flight.md) |
| [network/pacing-and-packet-switches.patch](network/pacing-and-packet-switches.patch) | `2b188c7` | [pacing-replies](../pacing-replies.md) |
| [network/shun-slow-nodes-or-ask-for-each-fragment.patch](network/shun-slow-nodes-or-ask-for-each-fragment.patch) | `fa97238` | [bytes-in-flight](../bytes-in-flight.md) |
| [packets/switches.patch](packets/switches.patch) | `4f2f9fb` | [packets](../packets.md) |
| [pause-repair-for-puts.patch](pause-repair-for-puts.patch) | `f054b8f` | [repair-under-load](../repair-under-load.md) |
| [sick-nodes/hedging.patch](sick-nodes/hedging.patch) | `5b61e37` | [sick-nodes](../sick-nodes.md), [hot-regions](../hot-regions.md) |
| [sick-nodes/switches.patch](sick-nodes/switches.patch) | `5f6b1a8` | [sick-nodes](../sick-nodes.md) |
| [speed/corking-placement-and-batch-wait.patch](speed/corking-placement-and-batch-wait.patch) | `31c6bf1` | [speed](../speed.md) |
| [speed/flush-order-and-early-open.patch](speed/flush-order-and-early-open.patch) | `b00cfc9` | [speed](../speed.md) |
| [speed/keep-clients-off-the-leader.patch](speed/keep-clients-off-the-leader.patch) | `0a5fc0b` | [speed](../speed.md) |
| [speed/lending-huge-pages-and-scheduling.patch](speed/lending-huge-pages-and-scheduling.patch) | `95155be` | [speed](../speed.md) |
| [spare-renewals-thread.patch](spare-renewals-thread.patch) | `4540f9d` | [starved_rank_is_called_incomplete](../bugs/starved_rank_is_called_incomplete.md) |
| [spare-renewals-variants.patch](spare-renewals-variants.patch) | `3289d95` | [starved_rank_is_called_incomplete](../bugs/starved_rank_is_called_incomplete.md) |
| [spill-only-when-full.patch](spill-only-when-full.patch) | `0fc8624` | [admission-and-spill](../admission-and-spill.md) |
| [spreading/1-combined-and-checked-once.patch](spreading/1-combined-and-checked-once.patch) | `8269f1c` | [spreading-the-ledger](../spreading-the-ledger.md) |
| [spreading/2-table-in-groups.patch](spreading/2-table-in-groups.patch) | `8269f1c` | [spreading-the-ledger](../spreading-the-ledger.md) |
| [spreading/3-excerpts.patch](spreading/3-excerpts.patch) | `8269f1c` | [spreading-the-ledger](../spreading-the-ledger.md) |
| [spreading/4-placement-as-a-cycle.patch](spreading/4-placement-as-a-cycle.patch) | `8269f1c` | [spreading-the-ledger](../spreading-the-ledger.md) |
| [wider-log-windows.patch](wider-log-windows.patch) | `8269f1c` | [headroom-step](../headroom-step.md) |
| [../trials/tracing.patch](../trials/tracing.patch) | `8269f1c` | [headroom-step](../headroom-step.md) |
| [../trials/control-holds.patch](../trials/control-holds.patch) | `854fdfd` | [spreading-the-ledger](../spreading-the-ledger.md) |

- `latency/variants.patch` needs `--exclude=src/client/reading.cpp`. One of its switches there is for a change that came after its base.
- Those in `spreading` apply in order, after `../trials/tracing.patch`. `wider-log-windows.patch` follows the first of them.
- `speed/flush-order-and-early-open.patch` also needs [`speed/knob.h`](speed/knob.h), copied to `src/base`.
- The other files are programs and scripts that stand alone: [`asio_echo.cpp`](asio_echo.cpp) for [the event loop](../event-loop.md),
  [`python-array-access`](python-array-access) for [the Python binding](../python-binding.md), and those beside the patches in
  [`memory-traffic`](memory-traffic) and [`packets`](packets).
