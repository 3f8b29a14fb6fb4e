#include "core/streams/stream.h"

#include <algorithm>

namespace sluice::core {

Phase Stream::phase() const {
  if (closed()) return Phase::kClosed;
  if (!missed.empty()) return Phase::kProducerLost;
  if (!Finished()) return Phase::kActive;
  return claim_lapsed ? Phase::kAbandoned : Phase::kIdle;
}

bool Stream::Unused() const {
  const bool had_writers = !writers.empty() || !former.detached.empty() || !former.closed.empty();
  return live.empty() && freed_steps == 0 && !had_writers && attempt == 0 && !closed() && !loss &&
         !origin;
}

Step Stream::End() const {
  return std::max(live.empty() ? 0 : live.rbegin()->first + 1, freed.End());
}

void Stream::NoteDeclaration(const Buffer& buffer) {
  const std::uint32_t participants = buffer.declaration().participants;
  newest = {buffer.declared_at, participants, buffer.expected_bytes,
            buffer.declaration().fill_timeout};
  largest_to_come.reset();
  last_seals.reserve(participants);
  last_seals.resize(std::max<std::size_t>(last_seals.size(), participants));
  missed = {lost.begin(), lost.lower_bound(participants)};
  former.missed.EraseFrom(participants);
  newest_discarded = false;
  closed_meanwhile = {};
  ending.OnStepDeclared(buffer.declared_at);
}

void Stream::ForgetWriters() {
  writers = {};
  former = {};
  closed_meanwhile = {};
  takeovers = {.opens_from = takeovers.opens_from};
  last_seals = std::vector<SealMark>();
  lost.clear();
  missed.clear();
  ending.ForgetWriters();
  attached_writers = 0;
  closed_writers = 0;
  newest.participants = 0;
}

}  // namespace sluice::core
