# new_client_sticks_to_refusing_contact

**Found by** a model, testing the fix of [refusing_contacts_hide_slow_one](refusing_contacts_hide_slow_one.md).

**How it showed.** Clients started while five nodes hung, and four of those were then started again. Some clients dialled only the fifth, and failed
with `unavailable` while the cluster served.

**Cause.** After five silences a new client returns to its first silent contact. If that now refused, the count stayed at five, so it returned there
every time.

**Fix.** It returns only straight after a silence of another contact.

**Test.** `test_new_client_sticks_to_refusing_contact`. It plays the silent nodes itself and watches whom the client dials. Its first form
waited only for a failed call, which was a race: a scout that happens to go out frees a client that is stuck.

**Cost.** None.
