// A fragment with the rest of its stripe, which is all that rebuilding it takes.
#pragma once

#include "base/striping.h"

namespace sluice {

struct StripedFragment {
  struct Column {
    NodeId node = kNoNode;
    std::uint32_t length = 0;
  };

  FragmentId id;
  std::uint32_t data = 0;  // The other columns are parity.
  std::vector<Column> columns;

  // `placement` is a valid Placement, or a view of one.
  static StripedFragment Of(Generation generation, const auto& placement, std::uint32_t index) {
    const std::uint32_t width = placement.striping.width();
    StripedFragment fragment{{generation, placement.put, index}, placement.striping.data, {}};
    if (index >= placement.nodes.size()) return fragment;  // It is not valid.
    fragment.columns.reserve(width);
    for (std::uint32_t at = index - index % width; fragment.columns.size() < width; ++at) {
      fragment.columns.push_back({placement.nodes[at], placement.Length(at)});
    }
    return fragment;
  }

  // For one from a peer.
  [[nodiscard]] bool Valid() const {
    const auto fits = [](const Column& one) { return one.length <= kMaxFragmentBytes; };
    return data > 0 && data <= kMaxDataFragments && columns.size() >= data &&
           columns.size() <= data + kMaxParityFragments && std::ranges::all_of(columns, fits) &&
           length() > 0;
  }
  // About as many as rebuilding it reads.
  [[nodiscard]] std::uint64_t DataBytes() const {
    return columns.empty() ? 0 : std::uint64_t{data} * columns.back().length;
  }
  [[nodiscard]] std::uint32_t column() const { return id.index % columns.size(); }
  [[nodiscard]] std::uint32_t length() const { return columns[column()].length; }
  [[nodiscard]] NodeId holder() const { return columns[column()].node; }
};

}  // namespace sluice
