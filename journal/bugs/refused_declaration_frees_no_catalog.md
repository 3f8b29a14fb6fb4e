# refused_declaration_frees_no_catalog

**Found by** a model, testing at scale, as a lead. It then stopped the set-up of another test.

**How it showed.** A declaration got "the ledger is full" for ever, though catalogs that nobody was reading could have
left it.

**Cause.** Those leave only when a step waits, and a refused declaration leaves no step behind. A stream's oldest
catalog never left.

**Fix.** The ledger notes a refused call until it next frees something, and the leader treats that as a step that waits.
For a needed step, the catalogs of oldest steps leave too, unless they are open.

**Test.** `Catalogs.LeaveForADeclarationThatTheFullLedgerRefuses`.

**Cost.** In a full ledger, a reader may have to wait for its oldest step's catalog.
