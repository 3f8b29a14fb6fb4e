# undeclared_put_forgets_grid

**Found by** a model, testing 0.6.0.

**How it showed.** A rank with no declaration came late to an aborted first step. All later steps opened with fill values in its part.

**Cause.** Without a declaration the writer kept nothing, and the first complete step became the standard.

**Fix.** It notes the places of such a put. A later seal that lacks one of them in a fixed array gets `cancelled`, which says to give that array again. To copy every piece of an undeclared put would double a rank's memory. A draft's adds after its step has ended are now kept too. [Fixed parts](../fixed-parts.md).

**Test.** `test_undeclared_put_forgets_grid`.

**Cost.** Such a program gets an error where a declared put would have gone on.
