#include "transfer/stripes/sections.h"

#include <algorithm>

#include "transfer/stripes/encoder.h"

namespace sluice::transfer {

std::vector<GetJob> Divide(const GetJob& job, std::size_t count) {
  std::vector<const GetJob::Part*> by_put;
  by_put.reserve(job.parts.size());
  for (const GetJob::Part& part : job.parts) by_put.push_back(&part);
  std::ranges::stable_sort(by_put, {}, &GetJob::Part::put);

  const std::uint64_t section_bytes = DivideUp(job.bytes(), count);
  std::vector<GetJob> sections;
  std::uint64_t room = 0;
  for (const GetJob::Part* part : by_put) {
    for (std::uint64_t from = part->from; from < part->end();) {
      if (room == 0) {
        sections.push_back({.generation = job.generation,
                            .puts = job.puts,
                            .on_absent = job.on_absent,
                            .errand = job.errand,
                            .whereabouts = job.whereabouts});
        room = section_bytes;
      }
      const std::uint64_t bytes = std::min(room, part->end() - from);
      GetJob::Part& piece = sections.back().parts.emplace_back(*part);
      piece.from = from;
      piece.limit = from += bytes;
      room -= bytes;
    }
  }
  return sections;
}

std::vector<PutJob> Divide(const PutJob& job, PutId put, const Striping& striping,
                           std::size_t count, std::uint64_t from) {
  const std::uint64_t stripes = striping.stripes();
  const std::uint64_t each = DivideUp(stripes - from, count);
  std::vector<PutJob> sections;
  for (std::uint64_t first = from; first < stripes; first += each) {
    PutJob& section = sections.emplace_back(job);
    section.on_abandoned = nullptr;
    section.on_cut_short = nullptr;
    section.section = {put, striping, first, std::min(first + each, stripes)};
  }
  return sections;
}

Status Join(StoredPut& others, const StoredPut& section) {
  std::vector<Receipt>& receipts = others.receipts;
  for (const Receipt& receipt : section.receipts) {
    const auto known = std::ranges::lower_bound(receipts, receipt.node, {}, &Receipt::node);
    if (known == receipts.end() || known->node != receipt.node) {
      receipts.insert(known, receipt);
    } else if (known->incarnation != receipt.incarnation) {
      return Fail(Code::kUnavailable, "node {} restarted during a put", receipt.node);
    }
  }
  std::vector<NodeId>& nodes = others.placement.nodes;
  std::ranges::transform(
      nodes, section.placement.nodes, nodes.begin(),
      [](NodeId mine, NodeId theirs) { return mine == kNoNode ? theirs : mine; });
  Bytes& lengths = others.placement.lengths;
  const Bytes& more = section.placement.lengths;
  lengths.resize(std::max(lengths.size(), more.size()));
  std::ranges::transform(more, lengths, lengths.begin(),
                         std::bit_or());  // The other has a 0 there.
  others.digest = Combine(others.digest, section.digest);
  return {};
}

}  // namespace sluice::transfer
