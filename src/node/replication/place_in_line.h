// For nodes that take turns: how many come before one, however far apart their ids are.
#pragma once

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/records/overview.h"

namespace sluice::node {

class PlaceInLine {
 public:
  [[nodiscard]] std::size_t In(const core::Overview& state, NodeId node) {
    if (std::exchange(map_version_, state.map_version) != state.map_version) {
      place_ = std::ranges::count(std::views::take(state.nodes, node), false, &core::Node::removed);
    }
    return place_;
  }

 private:
  std::uint64_t map_version_ = 0;
  std::size_t place_ = 0;
};

}  // namespace sluice::node
