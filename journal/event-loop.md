# The event loop: epoll directly, not Asio

**Choice.** A small loop of our own on epoll. It makes two system calls a message where Asio makes three, and destroying a
channel stops all use of the caller's memory at once.

## The problem

A node moves 256 KiB bodies and, for thousands of ranks, very many tiny frames. For the tiny ones the
cost is system calls. The loop also runs inside other people's programs, and every blocking client
call turns it. The first plan was Asio on epoll.

## What was compared

`alternatives/asio_echo.cpp` echoes 40-byte messages over loopback on one thread. Its Asio side is the
least that Asio could do: no framing, no queue, a bare `write_some`. Its other side is the whole
`Channel`. Three runs each, on a shared 32-core virtual machine, so the times are noisy.

| | Asio 1.81 | This loop |
|---|---|---|
| System calls a message, 64 connections (`strace -c`) | 3.0, one of them a read that fails with EAGAIN | 2.0 |
| ns a message, 64 connections | 4,765 to 5,098 | 4,470 to 4,757 |
| ns a message, 1 connection | 4,769 to 5,155 | 4,887 to 5,940 |

Asio tries each read before it waits, so on a request-and-reply connection every message is followed
by a read that finds nothing. With one connection and both ends on one thread, that guess is always
right and saves the `epoll_wait`, which is why Asio wins there. Between machines it is wrong.

I expected a larger gap. It is about 7%, because the two calls that do move bytes dominate. Speed
alone would not have settled it. What did: `Channel` promises that destroying it stops all use of the
caller's memory at once, that small frames of one turn share a call, and that one busy connection
cannot starve the rest. With readiness flags those are a few lines each, and the loop is 150 lines.
With completion handlers each would need shared state that outlives the channel. That version was not
built.

## Choices inside it

- **Edge-triggered, registered once.** Level triggering needs an `epoll_ctl` each time a write blocks
  and unblocks, which for large bodies can be every message.
- **A short read means "empty".** The exception is the end of the stream, which can arrive under the
  same edge as the last bytes; `EPOLLRDHUP` covers it.
- **Reading ahead is small near large bodies** (256 bytes after one, 8 KiB on a first read, else
  64 KiB), because whatever of a body lands in the scratch is copied.
- **One scratch for each loop, none for each connection.** An idle TCP channel takes 400 bytes of heap
  (8,000 measured). One connection carried 3.6 GB/s of 256 KiB bodies between two threads.
- **A failed write is not reported.** The reading side finds the failure after the peer's last bytes,
  so that a refusal's reason is not lost.
- **Timers round up to 1 ms.** `epoll_pwait2` is finer, but needs a newer kernel than many clusters run.

One typed test (`tests/unit/io/channel_test.cpp`) holds the real channel and the simulator's to the
same contract.
