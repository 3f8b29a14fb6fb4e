#include "core/records/overview.h"

#include <algorithm>
#include <utility>

namespace sluice::core {

const Node* Overview::FindNode(const Receipt& receipt) const {
  const bool current = receipt.node < nodes.size() && receipt.incarnation != Incarnation{} &&
                       nodes[receipt.node].info.incarnation == receipt.incarnation;
  return current ? &nodes[receipt.node] : nullptr;
}

Node* Overview::FindNode(const Receipt& receipt) {
  return const_cast<Node*>(std::as_const(*this).FindNode(receipt));
}

std::size_t Members(const Overview& state) {
  return std::max<std::size_t>(std::ranges::count(state.nodes, false, &Node::removed), 1);
}

}  // namespace sluice::core
