# uneven_nodes_stall_admitted_put

**Found by** a model, while it filled flash to test thin reads. Release 0.3.0 has it too.

**How it showed.** A step was admitted, and its one put failed with `no room on node` until its timeout, though flash was nearly empty and every other step could have gone there.
On 3 to 5 nodes of 64 MiB, 14 streams each put one step of 12 to 24 MB. That stalled in 6 of 18 clusters, and in 5 of 18 with 0.3.0.

**Cause.** A step that only some nodes have synced leaves the memory of those alone, so free memory is uneven. The ledger counts the room that narrow stripes could use. But a put begins with wide stripes, and
narrows them only once a node refuses. By then its first attempt has taken the room of the second. A step that was admitted without its margin has no room for narrow stripes at all.
Nothing waited in the ledger's view, so nothing more was spilled or evicted.

**Fix.** `PutsAreCramped` says when the next steps do not fit in wide stripes, and narrow ones would not fit beside one abandoned put of each. Room is then as vital as it is for a repair. All 18 clusters finish.

| Option | Trouble |
|---|---|
| Admit a step only if wide stripes fit | Not built. Steps of many puts do fit uneven nodes, and with no flash they would now wait |
| Evict whenever wide stripes do not fit | Not built. One small node that is full would send every backlog to flash |

**With no flash,** such a put may still wait until a step is released: [admitted_put_waits_without_flash](admitted_put_waits_without_flash.md).

**Test.** `Eviction.MakesRoomForALargePutAmongUnevenNodes`.
