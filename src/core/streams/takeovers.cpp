#include "core/streams/takeovers.h"

#include <iterator>

#include "core/budget/metadata.h"

namespace sluice::core {

namespace {

// A writer that has taken its rank back counts as having opened then.
auto PlaceOf(auto& predecessors, Rank rank, LogIndex opened_at, Token token) {
  const auto end = predecessors.lower_bound({rank + 1, 0});
  for (auto place = predecessors.lower_bound({rank, opened_at}); place != end; ++place) {
    if (place->second.lease.token == token) return place;
  }
  return predecessors.end();
}

}  // namespace

WriterLease* Takeovers::Find(Rank rank, LogIndex opened_at, Token token) {
  const auto found = PlaceOf(predecessors, rank, opened_at, token);
  return found != predecessors.end() ? &found->second.lease : nullptr;
}

bool Takeovers::HasSince(Rank rank, LogIndex opened_at) const {
  return predecessors.lower_bound({rank, opened_at}) != predecessors.lower_bound({rank + 1, 0});
}

void Takeovers::Keep(Rank rank, const Predecessor& writer) {
  if (predecessors.try_emplace({rank, writer.lease.opened_at}, writer).second) {
    metadata_bytes += MetadataOf(writer);
  }
}

void Takeovers::Forget(Rank rank, LogIndex opened_at, Token token) {
  const auto found = PlaceOf(predecessors, rank, opened_at, token);
  if (found == predecessors.end()) return;
  metadata_bytes -= MetadataOf(predecessors.extract(found).mapped());
}

std::optional<Predecessor> Takeovers::TakeNewest(Rank rank) {
  if (!HasSince(rank, 0)) return std::nullopt;
  auto newest = predecessors.extract(std::prev(predecessors.lower_bound({rank + 1, 0})));
  metadata_bytes -= MetadataOf(newest.mapped());
  return std::move(newest.mapped());
}

}  // namespace sluice::core
