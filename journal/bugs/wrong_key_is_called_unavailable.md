# wrong_key_is_called_unavailable

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** With one node down, a client with the wrong key often got the retryable `unavailable`.

**Cause.** A call ended with the error of whichever node it had tried last.

**Fix.** Until some node has accepted the client, a refusal of its key stands in for later failures. Another cluster's refusal does not, since that
may only have a dead node's address.

**Test.** `test_wrong_key_is_called_unavailable`.

**Cost.** None.
