#include "client/states/known_reads.h"

#include <algorithm>

namespace sluice::client {
namespace {

constexpr std::size_t kMostRunsOfSteps = 1024;
constexpr auto kLastOfRun = &std::pair<Step, Step>::second;

}  // namespace

bool KnownReads::Has(const Runs& runs, Step step) {
  const auto run = std::ranges::lower_bound(runs, step, {}, kLastOfRun);
  return run != runs.end() && run->first <= step;
}

void KnownReads::NoteLacked(Step step) { lacked_ = std::min(step, lacked_.value_or(step)); }

void KnownReads::Add(Step step) {
  if (Has(had_, step)) return;
  const auto join_next = [this](auto run) {
    run->second = std::next(run)->second;
    had_.erase(std::next(run));
  };
  const auto run = had_.emplace(std::ranges::lower_bound(had_, step, {}, kLastOfRun), step, step);
  if (std::next(run) != had_.end() && std::next(run)->first == step + 1) join_next(run);
  if (run != had_.begin() && std::prev(run)->second + 1 == step) join_next(std::prev(run));
  if (had_.size() > kMostRunsOfSteps) join_next(had_.begin());
}

void KnownReads::See(std::vector<Step> marks, LogIndex at) {
  for (const Step step : marks) {
    if (!Has(had_, step)) NoteLacked(step);
  }
  if (at < seen_at_) return;
  seen_ = std::move(marks);
  seen_at_ = at;
}

void KnownReads::Inherit(const std::vector<Step>& read,
                         const std::optional<core::DiscardedMarks>& discarded) {
  if (discarded) first_uncompared_ = discarded->attempt + 1;
  constexpr std::size_t kMostSeen = 16;  // The marks come first.
  for (const Step step : read) Add(step);
  // Fewer have pushed none out.
  if (read.size() >= core::kMostReadMarks) {
    inherited_end_ = std::max(inherited_end_, std::ranges::max(read) + 1);
  }
  seen_.assign(read.begin(), read.begin() + std::min<std::ptrdiff_t>(std::ssize(read), kMostSeen));
  seen_at_ = 0;
}

void KnownReads::GoOnAfterSalvage(const std::vector<Step>& read) {
  for (const Step step : read) {
    if (step < inherited_end_) Add(step);
  }
  seen_.clear();
  seen_at_ = 0;
}

void KnownReads::Doubt(const std::vector<Step>& read, Step first) {
  for (const Step step : read) {
    if (step >= first) Add(step);
  }
}

// The news of one rewind names the lowest step that any later one has discarded. So the reader
// cannot tell in which attempt it had a step, and goes by all that it had.
void KnownReads::SeeDiscarded(const std::optional<core::DiscardedMarks>& marks,
                              core::Attempt present) {
  const std::vector<Runs> had = std::exchange(had_before_rewinds_, {});
  const core::Attempt first = std::exchange(first_uncompared_, present);
  if (!marks || marks->attempt < first || had.empty()) return;
  for (const Step step : marks->steps) {
    if (std::ranges::none_of(had, [step](const Runs& runs) { return Has(runs, step); }))
      NoteLacked(step);
  }
}

void KnownReads::ForgetFrom(Step first) {
  had_before_rewinds_.push_back(had_);
  inherited_end_ = std::min(inherited_end_, first);
  std::erase_if(had_, [first](const auto& run) { return run.first >= first; });
  if (!had_.empty()) had_.back().second = std::min(had_.back().second, first - 1);
  std::erase_if(seen_, [first](Step step) { return step >= first; });
  if (lacked_ >= first) lacked_.reset();
}

}  // namespace sluice::client
