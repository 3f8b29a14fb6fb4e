#include "client/pieces/enclosed_get.h"

#include <algorithm>
#include <vector>

namespace sluice::client {

bool GetEnclosed(const transfer::GetJob& job, std::span<const wire::EnclosedPut> enclosed) {
  std::vector<ByteView> puts;
  for (const Placement& put : job.puts) {
    const std::uint64_t bytes = put.striping.bytes;
    const auto found = std::ranges::find(enclosed, put.put, &wire::EnclosedPut::put);
    if (found == enclosed.end() || found->body.size() != bytes + ChecksumBytes(bytes)) return false;
    const ByteView body = found->body;
    if (!ChecksumsMatch(puts.emplace_back(body.first(bytes)), body.subspan(bytes))) return false;
  }
  const auto is_inside = [&](const transfer::GetJob::Part& part) {
    return part.source.Within(part.from, part.end(), puts[part.put].size());
  };
  if (!std::ranges::all_of(job.parts, is_inside)) return false;
  Bytes packed;
  for (const transfer::GetJob::Part& part : job.parts) {
    packed.resize(part.end() - part.from);
    geometry::Gather(puts[part.put].data(), part.source, part.from, packed);
    geometry::Scatter(packed, part.base, part.target, part.from);
  }
  return true;
}

}  // namespace sluice::client
