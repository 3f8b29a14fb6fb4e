#include "core/streams/worker_news.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

namespace sluice::core {
namespace {

constexpr std::size_t kMostWorkersNoted = 2048;

bool IsAwaited(const WorkerNote& note) { return note.heard && !note.is_covered; }

// The one that makes room is the least likely to need its note.
WorkerNote& NoteOfWorker(Group& group, WorkerName worker) {
  if (group.workers.size() >= kMostWorkersNoted && !group.workers.contains(worker)) {
    group.workers.erase(std::ranges::min_element(group.workers, {}, [](const auto& entry) {
      return std::pair(IsAwaited(entry.second), entry.second.reached);
    }));
  }
  return group.workers[worker];
}

void NoteRunning(Group& group, WorkerName worker) {
  if (group.newest_worker == 0) group.newest_worker = worker;
  group.has_had_team |= worker != group.newest_worker;
}

void Hear(WorkerNote& note, Attempt heard, Attempt present) {
  if (!note.heard) return;
  note.heard = std::max(*note.heard, heard);
  if (note.heard >= present) note = {.reached = note.reached, .is_unsure = note.is_unsure};
}

}  // namespace

void NoteWorkerReached(Group& group, WorkerName worker, Step step) {
  if (worker == 0) return;
  NoteRunning(group, worker);
  WorkerNote& note = NoteOfWorker(group, worker);
  note.reached = std::max(note.reached, step + 1);
}

void LeaveWorkersBehind(Group& group, Step first, Attempt ending) {
  for (WorkerNote& note : std::views::values(group.workers)) {
    const bool had_one = note.reached > first;
    if (!std::exchange(note.is_unsure, false) && !had_one) continue;
    // No stranger is told for one that may have left long ago.
    if (!note.heard) note.is_covered = !had_one;
    note.reached = first;
    note.heard = note.heard.value_or(ending);
  }
}

void NoteWorkerArrived(Group& group, const Resume& resume, Attempt present) {
  const WorkerName worker = resume.worker;
  if (worker == 0) return;
  group.newest_worker = worker;
  group.has_had_team |= resume.has_company;
  const std::optional<Behind> behind = group.behind.Find(0);
  const bool none_has_heard = behind && behind->heard < present;
  if (!HeardByWorker(group, worker) && (group.has_had_team || none_has_heard)) {
    auto awaited = std::views::values(group.workers) | std::views::filter(IsAwaited);
    // One that has been shown the news is probably about to confirm it.
    const auto absent = std::ranges::min_element(
        awaited, {}, [](const WorkerNote& note) { return std::tuple(note.shown, note.heard); });
    if (absent == awaited.end()) return;
    (*absent).is_covered = true;
    const WorkerNote taken_over = *absent;
    WorkerNote& own = NoteOfWorker(group, worker);
    own.reached = std::max(own.reached, taken_over.reached);
    own.heard = taken_over.heard;
  }
  NoteWorkerShown(group, worker, present);
}

void NoteWorkerShown(Group& group, WorkerName worker, Attempt shown) {
  if (!HeardByWorker(group, worker)) return;
  WorkerNote& note = group.workers.at(worker);
  note.shown = std::max(note.shown, shown);
  note.is_covered = false;
}

void NoteWorkerHeard(Group& group, WorkerName worker, Attempt heard, Attempt present) {
  if (worker != 0) NoteRunning(group, worker);
  if (group.workers.contains(worker)) Hear(group.workers.at(worker), heard, present);
}

void ConfirmShownToWorkers(Group& group, Attempt present) {
  for (WorkerNote& note : std::views::values(group.workers)) Hear(note, note.shown, present);
}

void CoverWorkers(Group& group, Attempt heard) {
  for (WorkerNote& note : std::views::values(group.workers)) {
    if (note.heard && *note.heard < heard) note.is_covered = true;
  }
}

std::optional<Attempt> HeardByWorker(const Group& group, WorkerName worker) {
  const auto note = group.workers.find(worker);
  return note != group.workers.end() ? note->second.heard : std::nullopt;
}

}  // namespace sluice::core
