// A reader's plan for one selection of one decomposition: what comes from which holding, and where
// it goes. It serves every array and every step that is cut and read in that way.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/lists/cut.h"

namespace sluice::client {

// Small elements from many puts, each written straight to its place, would fetch every cache line
// of the target once for each put. So they land side by side in their row, put after put, and each
// row is then put in order while it is in cache.
struct Shuffle {
  geometry::Strided rows;
  std::uint64_t row_bytes = 0;
  std::uint64_t landed_bytes = 0;  // Of each row.
  // Gathers a row from what has landed, followed by one run that stands for every hole.
  geometry::Strided order;

  // `fill` is one element, or nothing if there are no holes.
  void Apply(std::byte* base, ByteView fill, Bytes& scratch) const;
};

struct Routes {
  struct Route {
    std::uint32_t holding = 0;  // In the family.
    geometry::Strided source;   // In one array of the holding.
    geometry::Strided target;
  };
  std::vector<Route> routes;
  std::uint64_t elements = 0;  // That they bring.
  std::optional<Shuffle> shuffle;
  std::uint64_t bytes = sizeof(Routes);  // About what it takes in memory.
};

struct Wanted {
  const Target* piece = nullptr;
  bool may_shuffle = false;  // Nothing but these routes writes to the piece's memory.
};

// One plan for each of `wanted`. Each of the family's lists is unpacked once for them all.
[[nodiscard]] std::vector<std::shared_ptr<const Routes>> PlanRoutes(const Cut& cut,
                                                                    const Cut::Family& family,
                                                                    std::span<const Wanted> wanted);

}  // namespace sluice::client
