#include "migration/v2/core/steps/overlaps.h"

#include <algorithm>

namespace sluice::migration::v2 {
namespace {

// No array has two lists, so pieces can overlap only within one. The ledger's own have passed.
Status CheckDisjoint(const State& state, const Buffer& buffer, Rank participant,
                     const Boxes& boxes) {
  std::set<Digest> checked;
  for (const Cutting& cutting : boxes.cuttings) {
    const std::optional<Digest>& list = cutting.part.list;
    if (!list || state.box_lists.contains(*list) || !checked.insert(*list).second) continue;
    const auto pair = cutting.list->FindOverlap();
    if (!pair) continue;
    const Patch first{.first_array = cutting.first_array(), .box = cutting.BoxAt(pair->first)};
    const Patch second{.first_array = cutting.first_array(), .box = cutting.BoxAt(pair->second)};
    return Fail(Code::kOverlap, "{}: two pieces of rank {} overlap in {}", buffer.Name(),
                participant, DescribeOverlap(first, second, buffer.declaration()));
  }
  return {};
}

struct Clash {
  std::uint32_t put = 0;
  Patch ours;
  Patch theirs;

  // The earliest is told, so that the message does not depend on the order of the search.
  [[nodiscard]] auto order() const { return std::tuple(put, theirs.offset, ours.offset); }
};

Error Refusal(const Buffer& buffer, Rank participant, const Clash& clash) {
  const std::string where = DescribeOverlap(clash.ours, clash.theirs, buffer.declaration());
  const Rank owner = buffer.puts[clash.put].participant;
  if (owner == participant) return Conflict(buffer, participant, "has already put " + where);
  return {Code::kOverlap, fmt::format("{}: rank {} overlaps rank {} in {}", buffer.Name(),
                                      participant, owner, where)};
}

}  // namespace

Result<Fit> FitOf(const State& state, const Buffer& buffer, Rank participant, const Boxes& boxes) {
  if (Status disjoint = CheckDisjoint(state, buffer, participant, boxes); !disjoint) {
    return Fail(disjoint.error());
  }
  Fit fit = Fit::kFree;
  std::optional<Clash> clash;
  for (const Cutting& cutting : boxes.cuttings) {
    for (std::uint32_t box = 0; box < cutting.boxes(); ++box) {
      const auto compare = [&](Tiling::Slot slot, const Patch& theirs) {
        const std::uint32_t end = theirs.first_array + theirs.arrays;
        cutting.ForEachPatch(box, theirs.first_array, end, [&](const Patch& ours) {
          fit = Fit::kDisplacesOthers;
          const std::optional<std::uint32_t> put = buffer.PutAt(slot);
          if (!put) return;
          Clash found{*put, ours, theirs};
          if (!clash || found.order() < clash->order()) clash = std::move(found);
        });
      };
      buffer.tiles().ForEachOverlap(cutting.first_array(), cutting.end_array(), cutting.BoxAt(box),
                                    std::ref(compare));
      if (clash) return Fail(Refusal(buffer, participant, *clash));
      if (fit == Fit::kDisplacesOthers && buffer.puts.empty()) return fit;
    }
  }
  return fit;
}

Error Conflict(const Buffer& buffer, Rank participant, std::string_view what) {
  return {Code::kConflict,
          fmt::format("{}: rank {} {}; to put other data, rewind the stream to this step first",
                      buffer.Name(), participant, what)};
}

}  // namespace sluice::migration::v2
