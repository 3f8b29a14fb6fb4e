"""The connection to a cluster."""

from __future__ import annotations

import os
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

from . import _native
from ._any_of import AnyOf
from ._handle import Handle
from ._model import DEFAULT_TIMEOUT, Declaration, compiled
from ._observer import Observer
from ._reader import Reader, Worker
from ._together import Communicator, agree_on_name, on_all
from ._workers import Origin
from ._writer import Writer
from .errors import InvalidArgumentError, SluiceError
from .status import ClusterStatus, Subscription


def connect(
    cluster: str | os.PathLike[str] | None = None,
    *,
    timeout: float | None = DEFAULT_TIMEOUT,
    comm: Communicator | None = None,
) -> Client:
    """Connects through a cluster file, by default $SLUICE_CLUSTER. It need not exist yet.

    With `comm` it is collective: if any rank fails, all raise, so that none is left waiting.
    """
    if comm is not None:
        return on_all(comm, lambda: connect(cluster, timeout=timeout))
    file = os.fsdecode(cluster) if cluster else os.environ.get("SLUICE_CLUSTER", "")
    native = _native.Client(os.fsencode(file), timeout)
    return Client(native, os.fsencode(Path(file).absolute()))


def _is_in_a_data_loader() -> bool:
    """PyTorch takes from its processes in turn, so none may wait for another."""
    loading = sys.modules.get("torch.utils.data")
    return loading is not None and loading.get_worker_info() is not None


class Client:
    """A connection to a cluster, made by `connect`.

    It is thread-safe. But it copies on one thread at a time, except for puts and gets of 32 MiB
    or more, so threads that each make many smaller ones should each have their own.
    """

    def __init__(self, native: _native.Client, cluster_file: bytes) -> None:
        self._cluster = cluster_file, native.cluster_id()
        self._handle = Handle(native, "the client")

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Lets go of the connection, which ends when its writers, readers and steps have gone."""
        if self._handle.is_usable:
            self._handle.get().note_closed()
        self._handle.drop()

    def writer(
        self,
        stream: str,
        participant: int = 0,
        *,
        run: str | None = None,
        first_step: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> Writer:
        """Joins a stream as one of its producers. `timeout` is for joining: puts have their own.

        It fences the rank's earlier writers for good, and reopens a closed stream. `run` names this
        copy of the model: by default $SLUICE_RUN, which `sluice run` sets. `first_step` is the
        stream's very first step, which tells a new stream from a lost one after a disaster.
        """
        native = self._handle.get().open_writer(stream, participant, run, first_step, timeout)
        return Writer(Handle(native, f"writer {participant} of stream '{stream}'"), participant)

    def writer_together(
        self,
        stream: str,
        comm: Communicator,
        *,
        run: str | None = None,
        first_step: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> Writer:
        """Collective. Each of the communicator's ranks is that participant, or else all raise.

        The run's name is the one that any rank was given, or else one that rank 0 draws.
        """
        on_all(comm, self._handle.get)  # An open fences, so none is made until all are ready.
        name = agree_on_name(comm, run)

        def detach(writer: Writer) -> None:
            with suppress(SluiceError):
                writer.detach(timeout=timeout)

        opening = partial(self.writer, run=name, first_step=first_step, timeout=timeout)
        return on_all(comm, lambda: opening(stream, comm.rank), detach)

    def reader(
        self,
        stream: str,
        group: str,
        rank: int = 0,
        *,
        ranks: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> Reader:
        """Reads a stream as one rank of a group. `timeout` bounds each of the reader's waits.

        `ranks` is the size of the group, as this reader's job has it.
        """
        native = self._handle.get().open_reader(stream, group, rank, ranks)
        handle = Handle(native, f"reader {group}/{rank} of stream '{stream}'")
        return Reader(handle, Origin(*self._cluster, stream), timeout)

    def reader_together(
        self,
        stream: str,
        group: str,
        comm: Communicator,
        *,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> Reader:
        """Collective. The communicator's ranks are the whole group. All succeed, or all raise."""
        return on_all(
            comm, lambda: self.reader(stream, group, comm.rank, ranks=comm.size, timeout=timeout)
        )

    def worker(
        self,
        stream: str,
        group: str,
        *,
        stand_by: bool | None = None,
        time_limit: float | None = None,
        max_deliveries: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> Worker:
        """Joins a group of workers, which it subscribes if need be. Each step goes to one of them.

        If that one dies or drops the step, another takes it, and the first one's release raises
        ConflictError. With `stand_by`, the stream ends only once the others have released their
        steps. That is the default, except in a process of PyTorch's DataLoader.

        It drops a step that it has had for `time_limit` seconds. A step is set aside after
        `max_deliveries`, or without that after one overrun. It stays for a worker with wider
        limits, and ConflictError comes in place of the stream's end.
        """
        stands_by = not _is_in_a_data_loader() if stand_by is None else bool(stand_by)
        native = self._handle.get().open_worker(
            stream, group, stands_by, time_limit, max_deliveries, DEFAULT_TIMEOUT
        )
        handle = Handle(native, f"worker of group {group} of stream '{stream}'")
        return Worker(handle, Origin(*self._cluster, stream), timeout)

    def any_of(
        self, readers: Iterable[Reader], *, timeout: float | None = DEFAULT_TIMEOUT
    ) -> AnyOf:
        """Reads from whichever of this client's readers or workers has a step first."""
        return AnyOf(self._handle, readers, timeout)

    def subscribe(
        self,
        stream: str,
        group: str,
        ranks: int = 1,
        every: int = 1,
        arrays: Iterable[str] | str | None = None,
        max_lag: int | None = None,
        *,
        first_step: int | None = None,
        from_oldest: bool = False,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> int:
        """Makes `group` a consumer, or changes its terms. It misses no step from the one returned.

        It takes the steps whose numbers are multiples of `every`, and that have any of `arrays`.
        With `max_lag`, it skips unopened steps beyond that many, or if a put needs their room.
        A new group begins at the oldest step that waits for a subscriber, or else at the next.
        `from_oldest` also takes the steps that other groups still hold.
        Once `ranks` has changed, each client must subscribe before it opens the group's readers.
        """
        names = [] if arrays is None else [arrays] if isinstance(arrays, str) else list(arrays)
        if arrays is not None and not names:
            raise InvalidArgumentError("arrays is empty; give None to take steps of any arrays")
        terms = Subscription(ranks, every, names, max_lag, first_step, bool(from_oldest))
        return self._handle.get().subscribe(stream, group, terms, timeout)

    def unsubscribe(
        self, stream: str, group: str, *, timeout: float | None = DEFAULT_TIMEOUT
    ) -> None:
        """Ends a subscription. The group holds no step any more."""
        self._handle.get().unsubscribe(stream, group, timeout)

    def observer(self, stream: str, *, timeout: float | None = DEFAULT_TIMEOUT) -> Observer:
        """Looks at a stream as no consumer. `timeout` bounds each of the observer's waits."""
        native = self._handle.get().open_observer(stream)
        handle = Handle(native, f"observer of stream '{stream}'")
        return Observer(handle, Origin(*self._cluster, stream), timeout)

    def declare(
        self,
        stream: str,
        step: int,
        declaration: Declaration,
        *,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> None:
        """Records a step without waiting for its room."""
        self._handle.get().declare(stream, step, compiled(declaration), timeout)

    def close_stream(self, stream: str, *, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Ends a stream on behalf of all its participants. Declaring a new step reopens it."""
        self._handle.get().close_stream(stream, timeout)

    def abort(self, stream: str, step: int, *, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Discards one step, read or not."""
        self._handle.get().abort(stream, step, timeout)

    def retire(
        self,
        stream: str,
        group: str,
        rank: int | None = None,
        *,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> None:
        """Counts a consumer, or with no rank its whole group, as having released every step."""
        self._handle.get().retire(stream, group, rank, timeout)

    def rewind(self, stream: str, first: int, *, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Discards `first` and all later steps, and refuses every writer opened so far.

        Call it from one process, before the restarted model opens its writers.
        """
        self._handle.get().rewind(stream, first, timeout)

    def status(self, *, timeout: float | None = DEFAULT_TIMEOUT) -> ClusterStatus:
        """Describes the cluster. Answers even without a quorum, as long as one node does."""
        return self._handle.get().status(timeout)

    def accept_loss(self, *, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Has a cluster that waits for the `missing_nodes` of its status go on without them.

        If the parity does not cover them, every step is lost for good. It does nothing to a
        cluster that has a quorum.
        """
        self._handle.get().accept_loss(timeout)

    def set_quota(
        self,
        streams: str,
        *,
        memory: int | None = None,
        flash: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> None:
        """Caps the bytes that a stream's steps take, with parity. With no cap, removes its quota.

        A trailing star names all streams with that prefix together.
        """
        self._handle.get().set_quota(streams, memory, flash, timeout)

    def drain_node(self, node: int, *, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Starts moving a node's fragments and vote away. It is removed when nothing is left."""
        self._handle.get().drain_node(node, timeout)

    def remove_node(self, node: int, *, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Declares that a dead node will never return.

        Raises ConflictError while an unreleased step may be unreadable without it.
        """
        self._handle.get().remove_node(node, timeout)
