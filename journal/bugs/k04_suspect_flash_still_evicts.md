# k04_suspect_flash_still_evicts

**Found by** a model, reproducing a loss that was suspected from reading the code.

**How it showed.** Flash rotted on two nodes under steps that were still in memory. Both nodes had noticed, yet three of those
steps were evicted and lost.

**Cause.** An eviction gave up memory at once, and the check of the whole device came to those copies later.

**Fix.** While a device is suspect or hung, each fragment leaves memory only after its copy on flash has been read again. These
reads go before the rest of the check. A bad copy is discarded, and written again from memory.

**Tests.** `LastingFlash.ASuspectDeviceIsReadBeforeMemoryIsGivenUp`.

**Cost.** On a suspect device an eviction takes one read of the step, and puts go to other nodes or wait meanwhile. Rot that
nobody has noticed yet can still be evicted onto.
