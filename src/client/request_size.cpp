#include "client/request_size.h"

namespace sluice::client {
namespace {

std::size_t ItemsOf(const core::Declare& declare) {
  const auto& named = declare.declaration;
  return named && named->body ? named->body->arrays.size() : 0;
}

std::size_t ItemsOf(const wire::Request::What& request) {
  if (const auto* begin = std::get_if<wire::Begin>(&request)) return ItemsOf(begin->declare);
  const auto* command = std::get_if<core::StreamCommand>(&request);
  if (command == nullptr) return 0;
  if (const auto* declare = std::get_if<core::Declare>(&command->action)) return ItemsOf(*declare);
  const auto* commit = std::get_if<core::Commit>(&command->action);
  return commit != nullptr && commit->layout && commit->layout->body ? commit->layout->body->size()
                                                                     : 0;
}

}  // namespace

Status CheckItems(const wire::Request::What& request, const ClusterMap& map) {
  const std::size_t items = ItemsOf(request);
  if (items <= map.max_request_items) return {};
  return Fail(Code::kTooLarge,
              "it names {} boxes or arrays, and the nodes have room for {} in one call; name "
              "fewer at a time, or raise their --memory or --ledger-memory",
              items, map.max_request_items);
}

}  // namespace sluice::client
