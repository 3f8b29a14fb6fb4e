"""A picture of a running cluster, as `Client.status` returns it.

The extension fills these in the order of the fields in include/sluice/cluster_status.h.
"""

from dataclasses import dataclass
from typing import Literal


@dataclass(frozen=True)
class NodeUsage:
    """What a node says of itself, in bytes. Totals count from the start of its process."""

    memory_used: int
    memory_capacity: int
    flash_used: int
    flash_capacity: int
    received_bytes: int
    sent_bytes: int
    spilled_bytes: int
    flash_read_bytes: int
    flash_errors: int
    repaired_bytes: int
    peak_rss_bytes: int


@dataclass(frozen=True)
class NodeStatus:
    """One staging node. If it is not `up`, it did not answer just now and `usage` is zero."""

    id: int
    host: str
    address: str
    pid: int
    data_dirs: list[str]
    state: Literal["up", "recovering", "draining", "dead"]
    up: bool
    leader: bool
    voter: bool
    times_declared_dead: int
    usage: NodeUsage
    ailment: Literal["none", "silent", "starved", "slow_link", "mending"]
    answer_us: int
    peers_answer_us: int
    folder_trouble: str
    cards: list[str]
    rack: str


@dataclass(frozen=True)
class MissingRank:
    """A producer that is waited for. `host` is empty if it has never connected."""

    rank: int
    host: str


@dataclass(frozen=True)
class LaggingGroup:
    """Consumers that have not released a step. The list stops at 16; the count is exact."""

    name: str
    unreleased_count: int
    unreleased: list[int]


@dataclass(frozen=True)
class BufferStatus:
    """A step that is not yet freed. `memory_bytes` and `flash_bytes` include parity.

    A `durable` step is wholly synced on flash, and would outlast a reboot of every host.
    """

    stream: str
    step: int
    state: Literal["waiting", "filling", "incomplete", "ready", "reading", "lost"]
    written_bytes: int
    memory_bytes: int
    flash_bytes: int
    participants: int
    missing_count: int
    missing: list[MissingRank]
    lagging: list[LaggingGroup]
    waiting_for: str
    absent_nodes: list[int]
    stranded: bool
    attempt: int
    moving_bytes: int
    durable: bool
    wait_cause: Literal["nothing", "memory", "older_step", "ledger", "queue_limit", "quota"]
    awaits_subscriber: bool


@dataclass(frozen=True)
class Quota:
    """Caps on what some streams' steps may take together, with their parity. None: no cap."""

    memory_bytes: int | None
    flash_bytes: int | None


@dataclass(frozen=True)
class QuotaStatus:
    """The quota of a stream or, if `streams` ends in a star, of a prefix."""

    streams: str
    quota: Quota
    memory_used: int
    flash_used: int


@dataclass(frozen=True)
class Subscription:
    """The terms that were given to `Client.subscribe`."""

    ranks: int
    every: int
    arrays: list[str]
    max_lag: int | None
    first_step: int | None
    from_oldest: bool


@dataclass(frozen=True)
class SubscriptionStatus:
    """A group that has subscribed, and how many steps it has yet to release and has skipped."""

    group: str
    terms: Subscription
    first_step: int
    held_steps: int
    skipped_steps: int
    workers: bool
    set_aside: list[int]


@dataclass(frozen=True)
class StreamStatus:
    """One stream. Its `attempt` begins at 0 and rises with each rewind, not always by one.

    After a salvage, `lost_from` is the first step in doubt, and `resumed_at` the lowest to which
    the stream has been rewound since.
    """

    name: str
    closed: bool
    lost_producers: list[MissingRank]
    freed_steps: int
    lost_count: int
    attempt: int
    lost_from: int | None
    resumed_at: int | None
    subscriptions: list[SubscriptionStatus]


@dataclass(frozen=True)
class ClusterStatus:
    """The whole cluster. Without a quorum, `awaiting` says why, and the rest may be stale."""

    is_protected: bool
    losses_covered: int
    has_quorum: bool
    awaiting: str
    domains_are_hosts: bool
    data_fragments: int
    parity_fragments: int
    nodes: list[NodeStatus]
    streams: list[StreamStatus]
    buffers: list[BufferStatus]
    founding: int
    may_lack_streams: bool
    foreign_nodes: list[int]
    ledger_full: str
    as_of: int
    missing_nodes: list[int]
    keeps_lost_files: bool
    quotas: list[QuotaStatus]
    network_troubles: list[str]
    loss_at_stake: Literal["nothing", "steps_in_memory", "every_step"]
    host_exposure: str
    not_durable: str
    survives_rack: bool
    is_rack_protected: bool
    rack_exposure: str
    uneven_rack_bytes: int
    steps_in_doubt: int
