# doubled_copies_never_move

**Found by** a model, testing the fix of [two_parities_stop_puts](two_parities_stop_puts.md), which made it possible.

**How it showed.** A backlog filled two of three hosts with two parities. The third returned, stayed empty, and the cluster was unprotected until a step was released.

**Cause.** Its return admitted the step that waited. Repair may take only its part of the room that is not promised, and where every stripe needs every host, the
fullest sets that room. So the empty host could adopt nothing, though each move would have freed the room that was short.

**Fix.** Where every stripe needs every live host, a node may adopt all that it has free beyond one copy of what is promised.

**Test.** `test_doubled_copies_never_move`.

**Cost.** None known.
