#include "migration/v2/core/streams/takeovers.h"

#include <iterator>

#include "migration/v2/core/budget/metadata.h"

namespace sluice::migration::v2 {

WriterLease* Takeovers::Find(Rank rank, LogIndex opened_at, Token token) {
  const auto found = predecessors.find({rank, opened_at});
  const bool same = found != predecessors.end() && found->second.lease.token == token;
  return same ? &found->second.lease : nullptr;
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
  if (Find(rank, opened_at, token) == nullptr) return;
  metadata_bytes -= MetadataOf(predecessors.extract({rank, opened_at}).mapped());
}

std::optional<Predecessor> Takeovers::TakeNewest(Rank rank) {
  if (!HasSince(rank, 0)) return std::nullopt;
  auto newest = predecessors.extract(std::prev(predecessors.lower_bound({rank + 1, 0})));
  metadata_bytes -= MetadataOf(newest.mapped());
  return std::move(newest.mapped());
}

}  // namespace sluice::migration::v2
