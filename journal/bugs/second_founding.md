# second_founding

Also `k01_founders_outrun_living_nodes`.

**Found by** two models, one testing the ledger and one the known ways to lose data.

**How it showed.** The three founders of a cluster that had grown were replaced by empty nodes, which started together. They founded a second
cluster beside the running one and acknowledged a put, which the real cluster's snapshot then overwrote. The two Raft groups went on to
share seats. In the other script the two clusters ran apart for good.

**Cause.** The first listed node founded as soon as all listed nodes were empty, before any other could call. No message said which
founding it belonged to.

**Fix.** [Each founding has an id](../foundings.md). Empty founders first hear the others out, and nodes of two foundings take nothing
from each other.

**Tests.** `FoundingsTest.EmptyFoundersHearOutTheNodesThatJoined` and `TwoFoundingsThatMeetKeepApartAndPutTheirStreamsInDoubt`.

**Cost.** A cluster from `sluice init` starts 1 s later the first time. A founding anew takes 5 s longer. `sluice up` and a shared
folder start as fast as before.
