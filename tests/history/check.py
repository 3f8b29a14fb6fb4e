"""Runs every check on a record, and says how much the record exercised."""

from collections import Counter
from statistics import median

from . import (
    coupling,
    discards,
    dormancy,
    eviction,
    foundings,
    lineage,
    liveness,
    lost_steps,
    membership,
    observers,
    owners,
    pressure,
    producers,
    restarts,
    safety,
    subscribers,
    workers,
)
from .record import Record

CHECKS = (
    safety.answers_are_allowed,
    safety.retryable_errors_come_at_the_timeout,
    safety.opens_follow_all_seals,
    safety.gets_return_what_was_put,
    safety.gets_keep_to_their_memory,
    safety.retries_agree,
    safety.freed_only_after_all_release,
    safety.queue_limits_hold,
    safety.each_step_is_delivered_once,
    safety.whole_group_hears_of_a_give_up,
    safety.errors_have_a_cause,
    safety.retries_are_counted_once,
    safety.cover_is_as_promised,
    eviction.filling_steps_stay_in_memory,
    eviction.open_steps_stay_in_memory,
    eviction.durable_steps_are_on_flash,
    pressure.late_ranks_find_their_room,
    pressure.an_empty_cluster_takes_steps,
    pressure.steps_are_stored_once,
    observers.observers_see_the_newest_step,
    observers.kept_steps_wait_for_the_next,
    subscribers.subscribers_miss_nothing_in_silence,
    workers.each_step_is_done_by_one_worker,
    coupling.coupled_streams_arrive_whole,
    discards.discards_never_mix_attempts,
    restarts.restarts_lose_nothing_in_silence,
    lineage.readers_end_with_the_last_legs,
    lineage.archives_have_the_last_legs,
    lineage.legs_fail_only_when_killed,
    lost_steps.only_lost_steps_are_shown_lost,
    foundings.one_founding_serves,
    foundings.a_waiting_cluster_does_nothing,
    foundings.nothing_is_written_beneath_a_mount_point,
    membership.nothing_is_deleted_unasked,
    membership.down_leaves_nothing,
    membership.nodes_come_and_go_as_asked,
    membership.drained_nodes_leave_nothing,
    membership.nodes_keep_within_their_memory,
    owners.fenced_writers_are_refused,
    owners.steps_have_one_run,
    producers.only_silent_producers_are_lost,
    producers.readers_hear_of_lost_producers,
    producers.incomplete_names_the_missing,
    producers.incomplete_waits_for_the_timeout,
    liveness.calls_keep_their_timeouts,
    liveness.readers_hear_of_missing_producers,
    liveness.everything_finishes,
)
MOST_SHOWN = 5
LENT_PUT_BYTES = 8 * (96 << 10)  # Even eight fragments are then long enough to be lent.


def violations(record: Record) -> dict[str, list[str]]:
    """By the name of the check that found them."""
    found = {check.__name__: list(check(record)) for check in CHECKS}
    if not any(call.op == "get" and call.ok for call in record.every_call):
        found["something_was_read"] = ["no get succeeded, so the record proves nothing"]
    return {name: lines for name, lines in found.items() if lines}


def summary(record: Record) -> list[str]:
    answers = Counter((call.op, call.code) for call in record.every_call)
    faults = Counter(event["name"] for _, event in record.events("fault"))
    read = {(call.rank.stream, call.step) for call in record.calls if call.op == "get" and call.ok}
    put_bytes = sum(call.details["bytes"] for call in record.calls if call.op == "put" and call.ok)
    spilled = {
        (buffer["stream"], buffer["step"])
        for _, status in record.events("status")
        for buffer in status["buffers"]
        if buffer["flash_bytes"]
    }
    moved = [call for call in record.calls if call.op in {"put", "get"} and call.ok]
    huge = Counter(call.op for call in moved if call.details["bytes"] >= 64 << 20)
    fine = sum(call.details.get("boxes", 0) >= 2000 for call in moved)
    lent = Counter(
        call.ok
        for call in record.calls
        if call.op == "put"
        and record.streams[call.rank.stream].contiguous
        and call.details["bytes"] >= LENT_PUT_BYTES
    )
    strided = Counter(call.op for call in moved if call.details.get("strided"))
    delays = sorted(producers.delays_of_the_news(record))
    excess = pressure.storage_excess(record)
    latest = max(map(liveness.lateness, record.every_call), default=0)
    stalled = sum(end - start for each in record.machines for start, end in record.stalls(each))
    inside: Counter[str] = Counter()
    for _, spans in record.events("spans"):
        inside.update(spans["counts"])
    together = Counter(call.details.get("how") for call in moved)
    return [
        f"{len(record.every_call)} calls by {len(record.processes)} processes, "
        f"{put_bytes / 1e9:.2f} GB acknowledged, {len(read)} steps read, "
        f"{len(spilled)} seen on flash",
        f"{huge['put']} puts and {huge['get']} gets of 64 MiB or more, "
        f"{fine} gets of 2,000 boxes or more",
        f"{lent.total()} contiguous puts of 768 KiB or more, {lent[False]} of them unacknowledged",
        f"{strided['put']} puts and {strided['get']} gets with transposed, spaced or reversed rows",
        f"{len(delays)} waits ended in producer_lost while the cluster was healthy"
        + (f", {delays[0]:+.2f} to {delays[-1]:+.2f} s from the lease's end" if delays else ""),
        f"the latest return came {latest:.2f} s after its timeout, apart from {stalled:.1f} s "
        "in which a machine was stalled",
        f"the largest resident size was {membership.peak_resident_bytes(record) / 2**20:.1f} MiB",
        f"{len(excess)} steps of large puts took {median(excess or [0]):.2f} times full stripes",
        f"{restarts.survivors_read(record)} gets of steps that had outlived most voters' logs",
        f"{dormancy.times_dormant(record)} times, a stream that was in use went dormant",
        f"{subscribers.steps_skipped(record)} steps were skipped by subscribers",
        f"{workers.steps_redelivered(record)} times, a step went to another worker",
        f"{together['started']} puts that were started together and {together['draft']} adds to "
        f"drafts were saved; inside the clients: {dict(sorted(inside.items()))}",
        *lineage.summary(record),
        "answers: " + ", ".join(f"{op} {code} {n}" for (op, code), n in sorted(answers.items())),
        f"{faults.total()} faults recorded: {dict(faults)}",
    ]


def report(record: Record) -> bool:
    """Prints the verdict, and returns whether every promise was kept."""
    print(*summary(record), sep="\n")
    found = violations(record)
    for name, lines in found.items():
        print(f"VIOLATED {name}, {len(lines)} times:", *lines[:MOST_SHOWN], sep="\n  ")
    if not found:
        print("Every promise was kept.")
    return not found
