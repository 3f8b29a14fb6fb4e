#include "client/gateway/request_size.h"

#include <algorithm>

#include "base/text.h"

namespace sluice::client {
namespace {

std::size_t ItemsOf(const std::vector<Attribute>& attributes) {
  std::size_t items = attributes.size();
  for (const Attribute& attribute : attributes) items += attribute.texts.size() / 4;
  return items;
}

std::size_t ItemsOf(const wire::Declare& declare) {
  const auto& named = declare.declaration;
  if (!named || !named->body) return 0;
  std::size_t items = ItemsOf(named->body->attributes);
  for (const ArraySpec& array : named->body->arrays) items += 1 + ItemsOf(array.attributes);
  return items;
}

std::size_t ItemsOf(const std::optional<core::Named<core::PackedLayout>>& layout) {
  if (!layout || !layout->body) return 0;
  // So many bytes of each take about as much room as an array, once they are opened.
  std::size_t items = layout->body->outline.size() / 8;
  for (const Bytes& list : layout->body->lists) items += 1 + list.size() / 32;
  return items;
}

}  // namespace

std::size_t ItemsOf(const wire::Request::What& request) {
  if (const auto* begin = std::get_if<wire::Begin>(&request)) return ItemsOf(begin->declare);
  const auto* command = std::get_if<wire::StreamCommand>(&request);
  if (command == nullptr) return 0;
  if (const auto* declare = std::get_if<wire::Declare>(&command->action)) return ItemsOf(*declare);
  if (const auto* commit = std::get_if<wire::Commit>(&command->action))
    return ItemsOf(commit->layout);
  std::size_t items = 0;
  if (const auto* batch = std::get_if<wire::CommitBatch>(&command->action)) {
    for (const core::Member& member : batch->members) items += 1 + ItemsOf(member.layout);
  }
  return items;
}

Status CheckSize(std::size_t items, std::size_t encoded_bytes, const ClusterMap& map) {
  if (encoded_bytes > wire::kMaxRequestBytes) {
    return Fail(Code::kTooLarge, "its arrays or boxes take {} to describe; the limit is {}",
                FormatSize(encoded_bytes), FormatSize(wire::kMaxRequestBytes));
  }
  // Long names are copied about eight times on their way through the log.
  constexpr std::size_t kBytesLikeAnItem = 80;
  if (items == 0 || std::max(items, encoded_bytes / kBytesLikeAnItem) <= map.max_request_items) {
    return {};
  }
  return Fail(
      Code::kTooLarge,
      "the nodes have no room to unpack so many boxes or arrays, attributes included; name "
      "fewer than {}% of them in one call, or raise the nodes' --memory",
      DivideUp(100 * map.max_request_items, std::max(items, encoded_bytes / kBytesLikeAnItem)));
}

}  // namespace sluice::client
