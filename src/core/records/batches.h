// What batches add to a step's records of its puts. It is empty for a step that has had none, whose
// puts each have the placement at their own place.
//
// A series takes one place among the step's puts, and has one layout in its tiling. What is asked
// of single puts goes by their numbers, which count each put of a series.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/basics.h"
#include "base/checksum.h"
#include "sluice/model.h"

namespace sluice::core {

struct Batches {
  // Where a put's bytes are.
  struct Stored {
    std::uint32_t put = 0;
    std::uint32_t placement = 0;
    std::uint64_t start = 0;
  };
  struct Series {
    std::uint32_t put = 0;
    std::uint64_t first = 0;  // The number of its first put,
    Bytes contents;           // and the digests of the others, as in a Member.

    [[nodiscard]] std::uint32_t puts() const { return 1 + contents.size() / sizeof(std::uint64_t); }
  };

  // Both are in the order of the puts. The first leaves out those that begin a new placement.
  std::vector<Stored> sharers;
  std::vector<Series> series;
  // Of each series against an index list, by its rank and place: the low half of the layout that
  // each of its puts has alone, in 8 bytes each.
  std::map<std::pair<Rank, std::uint32_t>, Bytes> listed;

  [[nodiscard]] bool empty() const { return sharers.empty() && series.empty(); }
  [[nodiscard]] Stored StoredAt(std::uint32_t put) const;
  [[nodiscard]] const Series* FindSeries(std::uint32_t put) const;
  // Of the first put at that place. The place past the last gives how many there are.
  [[nodiscard]] std::uint64_t NumberAt(std::uint32_t put) const;
  [[nodiscard]] std::uint32_t PlaceOf(std::uint64_t number) const;
};

// The digest of a series' put, for a `member` from 1.
[[nodiscard]] std::uint64_t SeriesContents(ByteView series, std::uint32_t member);

// As Batches keeps them.
[[nodiscard]] Bytes LowHalves(std::span<const Digest> layouts);

// A put's part in a batch.
struct BatchedPart {
  std::uint64_t start = 0;
  ByteView series{};                 // As in a Member.
  bool follows = false;              // An earlier put of the batch has recorded the placement.
  std::span<const Digest> listed{};  // As in a Member.

  [[nodiscard]] bool shares() const { return follows || start > 0; }
  [[nodiscard]] std::uint32_t puts() const { return 1 + series.size() / sizeof(std::uint64_t); }
};

}  // namespace sluice::core
