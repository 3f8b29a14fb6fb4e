#include "client/request_size.h"

#include <algorithm>

#include "base/text.h"

namespace sluice::client {
namespace {

std::size_t ItemsOf(const std::vector<Attribute>& attributes) {
  std::size_t items = attributes.size();
  for (const Attribute& attribute : attributes) items += attribute.texts.size() / 4;
  return items;
}

std::size_t ItemsOf(const core::Declare& declare) {
  const auto& named = declare.declaration;
  if (!named || !named->body) return 0;
  std::size_t items = ItemsOf(named->body->attributes);
  for (const ArraySpec& array : named->body->arrays) items += 1 + ItemsOf(array.attributes);
  return items;
}

}  // namespace

std::size_t ItemsOf(const wire::Request::What& request) {
  if (const auto* begin = std::get_if<wire::Begin>(&request)) return ItemsOf(begin->declare);
  const auto* command = std::get_if<core::StreamCommand>(&request);
  if (command == nullptr) return 0;
  if (const auto* declare = std::get_if<core::Declare>(&command->action)) return ItemsOf(*declare);
  const auto* commit = std::get_if<core::Commit>(&command->action);
  return commit != nullptr && commit->layout && commit->layout->body ? commit->layout->body->size()
                                                                     : 0;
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
  return Fail(Code::kTooLarge,
              "the nodes have no room to unpack its {} boxes or arrays, attributes included; name "
              "fewer in one call, or "
              "raise the nodes' --memory or --ledger-memory",
              items);
}

}  // namespace sluice::client
