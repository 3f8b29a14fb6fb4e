#include "store/flash/read_ahead.h"

#include <algorithm>

namespace sluice::store {
namespace {

// Parity may lie between two records. A little of it is quicker to read than to skip.
constexpr std::uint64_t kMostGapBytes = io::kDirectAlignment;

bool Follows(const Copies& record, const Copies& before) {
  const std::uint64_t end = before.segment_offset() + StoredBytes(before.length);
  return record.segment == before.segment && record.segment_offset() >= end &&
         record.segment_offset() <= end + kMostGapBytes;
}

}  // namespace

void ReadAhead::Expect(std::vector<FragmentId> fragments) {
  std::erase_if(steps_, [this](const auto& step) { return !index_.Holds(step.first); });
  if (fragments.empty()) return;
  std::ranges::sort(fragments, IsReadBefore);
  Expected& step = steps_[fragments.front().generation];
  step = {.fragments = {}, .taken = std::vector<bool>(fragments.size())};
  step.fragments = std::move(fragments);
}

ReadAhead::Run ReadAhead::Next(std::uint64_t bytes) {
  for (; !steps_.empty(); steps_.erase(steps_.begin())) {
    auto& [generation, step] = *steps_.begin();
    if (!index_.Holds(generation)) continue;
    for (; step.first < step.fragments.size(); ++step.first) {
      if (!step.taken[step.first] && ToFetch(step.fragments[step.first])) {
        return TakeRun(step, step.first, bytes);
      }
    }
  }
  return {};
}

ReadAhead::Run ReadAhead::From(const FragmentId& id, std::uint64_t bytes) {
  const auto found = steps_.find(id.generation);
  if (found == steps_.end()) return {};
  Expected& step = found->second;
  const auto fragment = std::ranges::lower_bound(step.fragments, id, IsReadBefore);
  if (fragment == step.fragments.end() || *fragment != id) return {};
  const std::size_t at = fragment - step.fragments.begin();
  Run run = TakeRun(step, at, bytes);
  step.taken[at] = true;
  return run;
}

std::optional<Copies> ReadAhead::ToFetch(const FragmentId& id) const {
  const Copies copies = index_.Find(id).copies;
  const bool needed =
      copies.on_flash() && !copies.in_memory() && !copies.unreadable && !index_.Cached(copies);
  return needed ? std::optional(copies) : std::nullopt;
}

ReadAhead::Run ReadAhead::TakeRun(Expected& step, std::size_t from, std::uint64_t bytes) {
  Run run;
  std::uint64_t run_bytes = 0;
  for (std::size_t at = from; at < step.fragments.size() && !step.taken[at]; ++at) {
    const std::optional<Copies> copies = ToFetch(step.fragments[at]);
    if (!copies) break;
    run_bytes += StoredBytes(copies->length);
    if (!run.empty() && (run_bytes > bytes || !Follows(*copies, run.back().second))) break;
    if (!index_.CouldCacheAhead(run.size() + 1, run_bytes)) break;
    run.emplace_back(step.fragments[at], *copies);
    step.taken[at] = true;
  }
  return run;
}

}  // namespace sluice::store
