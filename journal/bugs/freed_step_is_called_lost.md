# freed_step_is_called_lost

**Found by** a model, testing the core.

**How it showed.** An observer had a durable step open through a reboot of all hosts, and could still read it. Once the consumer had released the step,
the observer's get said that it "was lost with a majority of the ledger's voters", where `already_freed` is due. Any handle from before the reboot gets that.

**Cause.** `EpochForStep` in `src/core/recovery/salvage.cpp` carries a handle into the new era only while its step is live. Otherwise `CheckEpoch` gives
`data_lost` without looking whether the step was freed.

**Fix.** It also carries a handle whose step has ended in another way. A step that was kept and then aborted or rewound was called lost too. For a rewind
the loss now lists the steps that were `kept`, since its first lost step may lie below them.

**Tests.** `test_freed_step_is_called_lost`, and `test_lost_step_stays_lost_when_its_successor_is_freed`.
