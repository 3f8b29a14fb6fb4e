#include "core/streams/stream.h"

#include <algorithm>

namespace sluice::core {

Phase Stream::phase() const {
  if (closed()) return Phase::kClosed;
  if (!writers.missed.empty()) return Phase::kProducerLost;
  if (!Finished()) return Phase::kActive;
  return claim_lapsed ? Phase::kAbandoned : Phase::kIdle;
}

bool Stream::Unused() const {
  const bool had_writers =
      !writers.leases.empty() || !writers.former.detached.empty() || !writers.former.closed.empty();
  return live.empty() && freed_steps == 0 && !had_writers && attempt == 0 && !closed() && !loss &&
         !origin;
}

Step Stream::End() const {
  return std::max(live.empty() ? 0 : live.rbegin()->first + 1, freed.End());
}

std::optional<Step> Stream::Lowest() const {
  std::set<Step> firsts;
  if (!live.empty()) firsts.insert(live.begin()->first);
  if (!freed.intervals.empty()) firsts.insert(freed.intervals.begin()->first);
  return firsts.empty() ? std::nullopt : std::optional(*firsts.begin());
}

void Stream::NoteDeclaration(const Buffer& buffer) {
  const std::uint32_t participants = buffer.declaration().participants;
  newest = {buffer.declared_at, participants, buffer.expected_bytes,
            buffer.declaration().fill_timeout};
  writers.last_seals.reserve(participants);
  writers.last_seals.resize(std::max<std::size_t>(writers.last_seals.size(), participants));
  writers.missed = {writers.lost.begin(), writers.lost.lower_bound(participants)};
  writers.former.missed.EraseFrom(participants);
  newest_discarded = false;
  ending.OnStepDeclared(buffer.declared_at);
}

void Stream::ForgetWriters() {
  writers = {.opens_from = writers.opens_from};
  ending.ForgetWriters();
  newest.participants = 0;
}

}  // namespace sluice::core
