# shunned_node_strands_admitted_put

Nothing is lost: the put ends on time with `backpressure`, and can be repeated.

**Found by** a model, running the suite with [every thread made late](../tests-that-fail-now-and-then.md). `dead_node_stalls_fitting_step` failed once, with a shunned node in its logs.

**How it shows.** Four nodes are left of five, and a step takes 79% of their memory in stripes of 3+1. One of them is slow. The step is admitted, and its put fails with `no room on` the other three, in 3 runs of 3.

**Cause.** A put leaves a shunned node out, which narrows its stripes to 2+1. A reservation usually has a margin for that, but a step that readers need is admitted without one.
This is the converse of [admitted_put_waits_without_flash](admitted_put_waits_without_flash.md), where only narrow stripes fit.

**Tried in vain.** For 5 s after any refusal, `Placer::Plan` counted slow nodes as usable in the tries that are not narrow. 12 runs of 12 still failed.
By reading, such a try begins while the last narrow one still fills the nodes, and its first refusal narrows it again.

**The real cause.** Four live hosts have stripes of 2+1 anyway, so width was never the matter. The put went around the slow node, and the step does not fit the other three.

**Fix.** The grant says when the admitted steps would not fit without one host. Such a put gives every node that answers its turn.

**Test.** `test_shunned_node_strands_admitted_put` in tests/bugs/room.

**Cost.** Those puts go at the slow node's pace. A program linked with 0.4.0 does not heed the grant.
