// The single puts that a series stands for: one for each array of its layout.
//
// A tiling has only the series' own layout. So the puts in it are found by the place of their
// boxes.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/records/staged_step.h"

namespace sluice::core {

[[nodiscard]] std::uint64_t CountArrays(const Boxes& boxes);
// The layouts of the first `puts` of a series, and of the others. Neither is empty.
[[nodiscard]] std::pair<Boxes, Boxes> SplitSeries(const Boxes& series, std::uint32_t puts);
// The sum of the digests of the layouts that its puts have alone.
[[nodiscard]] Digest SumOfPuts(const Boxes& series);

// A put that a step has, or some consecutive ones of a series.
struct HeldPut {
  std::uint32_t put = 0;     // A place among the step's puts,
  std::uint32_t member = 0;  // and the first one's in the series that is there.
};

// Searches one step's series. It keeps open the one that it last found, so each further search in
// that takes time only by the size of what is sought.
class SeriesFinder {
 public:
  // The puts of one of them that have these boxes, an array each.
  [[nodiscard]] std::optional<HeldPut> Find(const StagedStep& staged, const Boxes& boxes);
  // Whether the open one has the first of those puts.
  [[nodiscard]] bool HasMetStartOf(const Boxes& boxes) const;

 private:
  struct Opened;
  std::shared_ptr<const Opened> opened_;
};

// The put that has this layout when alone, in one of the rank's series against an index list.
[[nodiscard]] std::optional<HeldPut> FindInListed(const StagedStep& staged, Rank rank,
                                                  const Digest& layout);
// Whether the step has any of those puts, in such a series or alone.
[[nodiscard]] bool HasAnyListed(const StagedStep& staged, Rank rank,
                                std::span<const Digest> layouts);

// Whether the rank has a put of this layout in a series. It walks over all the step's series.
[[nodiscard]] bool HasInSeries(const StagedStep& staged, Rank rank, const Digest& layout);

// The digest of the layout of the put at that place, which is no series.
[[nodiscard]] Digest LayoutAt(const StagedStep& staged, std::uint32_t put);
// The low half of that of each of the rank's puts, also in series. It walks over all puts.
[[nodiscard]] std::vector<std::uint64_t> LayoutsOf(const StagedStep& staged, Rank rank);

// Whether they have these digests: `first`, and then those of a Member's `series`.
[[nodiscard]] bool HasContents(const StagedStep& staged, const HeldPut& held, std::uint64_t first,
                               ByteView others);

}  // namespace sluice::core
