#include "node/gateway/enclosures.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "store/served.h"

namespace sluice::node {
namespace {

// With one data fragment, each parity fragment is a copy of it.
bool IsMirrored(const Placement& put) {
  return put.striping.data == 1 && put.striping.stripes() == 1 && put.lengths.empty();
}

}  // namespace

std::optional<NodeId> GatewayOfReader(const core::StagedStep& staged, Rank participant) {
  const Declaration& declaration = staged.declaration();
  if (declaration.consumers.empty()) return kNoNode;
  const ConsumerGroup& group = declaration.consumers.front();
  // A reader of one corner of a large step must not draw all of that to its node.
  if (staged.expected_bytes > group.ranks * kMostEnclosedBytes) return kNoNode;
  const core::Consumer reader{
      group.name,
      static_cast<Rank>(std::uint64_t{participant} * group.ranks / declaration.participants)};
  const auto pin = staged.opens.pins.lower_bound({reader, Token{}});
  if (pin == staged.opens.pins.end() || pin->first.first != reader) return std::nullopt;
  return pin->second.gateway;
}

std::vector<wire::EnclosedPut> Enclose(NodeId self, store::Store& store, const core::Plan& plan) {
  std::uint64_t bytes = 0;
  std::map<PutId, const Placement*> puts;  // Those of a batch have the same.
  for (const Placement& put : plan.puts) {
    if (!puts.emplace(put.put, &put).second) continue;
    bytes += put.striping.bytes;
    if (bytes > kMostEnclosedBytes || !IsMirrored(put) || std::ranges::count(put.nodes, self) == 0)
      return {};
  }
  std::vector<wire::EnclosedPut> enclosed;
  for (const Placement* each : std::views::values(puts)) {
    const Placement& put = *each;
    const auto copy =
        static_cast<std::uint32_t>(std::ranges::find(put.nodes, self) - put.nodes.begin());
    const auto found = store.served().index.Find({plan.generation, put.put, copy});
    if (!found.pin) return {};
    Bytes body;
    for (const ByteSpan part : found.pin->Body()) body.insert(body.end(), part.begin(), part.end());
    enclosed.push_back({put.put, std::move(body)});
  }
  store.served().sent_bytes += bytes;
  return enclosed;
}

}  // namespace sluice::node
