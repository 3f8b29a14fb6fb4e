# Commands that act on more than their callers saw

[An earlier entry](late-repeats.md) gave most commands an index or a token. Testers with paused gateways found those that still lacked one.

| Command | What keeps a late copy harmless |
|---|---|
| `Rewind` | New: its look's index, against the stream's last write |
| `Declare` | New: its client's last index, if it would reopen the stream |
| `Release` | Its index, and new: the attempt that the consumer had read in at its look |
| `CloseStream` | Its index, and new: when the stream woke from dormancy |
| `Pin` | Its index and token. New: it no longer counts as a read |
| `Confirm` | Its epoch. A script's confirms only what was shown by its index |
| `Delivered`, `Postpone` | They state what a client already has, in its epoch |
| `Abort`, `Retire`, `ForgetStreams`, `SetWriter`, `WithdrawWriter`, `Unpin`, `WithdrawPins`, `Commit` | As before: an index, a token or a generation |
| `Expire`, `SetLost`, `LapseClaim`, `EndHold`, `EndPins` | Only the leader logs them, in its own term |

Two holes are known. An `OpenWriter` that failed is withdrawn only by its process, and `forget` resets the epochs that old handles are judged by.

## A rewind under running producers

Refusing a rewind only if a writer had opened since would still let it discard the acknowledged puts of a writer that was open already. Refusing it after any write
starves it: with 16 ranks that never pause, the simulated rewind did not get through in the 100 ms allowed. So the refusal also holds declarations, opens and commits back,
with a retryable error. The caller's next look is then current. If the caller has gone, the leader ends the hold after 2 s. This is the one refusal that changes the state.

## What counts as read

The gateway could have logged the read as it answered. But its client may have timed out by then, which is the same bug in a narrower window. So the client sends
`Delivered`, and only when the gateway says that it matters: for a first step after a rewind, or one that was reported incomplete. It waits up to a second for that.
If the command is lost, a later script's release is refused, which is the safe side.
