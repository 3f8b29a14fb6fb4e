#include "core/steps/overlaps.h"

#include <algorithm>

namespace sluice::core {
namespace {

// No array has two lists, so pieces can overlap only within one. The ledger's own have passed.
Status CheckDisjoint(const State& state, const StagedStep& staged, Rank participant,
                     const Boxes& boxes) {
  std::set<Digest> checked;
  for (const Cutting& cutting : boxes.cuttings) {
    const std::optional<Digest>& list = cutting.part.list;
    if (!list || state.box_lists.contains(*list) || !checked.insert(*list).second) continue;
    const auto pair = cutting.list->FindOverlap();
    if (!pair) continue;
    const Patch first{.first_array = cutting.first_array(), .box = cutting.BoxAt(pair->first)};
    const Patch second{.first_array = cutting.first_array(), .box = cutting.BoxAt(pair->second)};
    return Fail(Code::kOverlap, "{}: two pieces of rank {} overlap in {}", staged.Name(),
                participant, DescribeOverlap(first, second, staged.declaration()));
  }
  return {};
}

struct BoxClash {
  std::uint32_t put = 0;
  Patch ours;
  Patch theirs;

  // The earliest is told, so that the message does not depend on the order of the search.
  [[nodiscard]] auto order() const { return std::tuple(put, theirs.offset, ours.offset); }
};

Error Refusal(const StagedStep& staged, Rank participant, const BoxClash& clash) {
  const std::string where = DescribeOverlap(clash.ours, clash.theirs, staged.declaration());
  const Rank owner = staged.contents.puts[clash.put].participant;
  if (owner == participant) return Conflict(staged, participant, "has already put " + where);
  return {Code::kOverlap, fmt::format("{}: rank {} overlaps rank {} in {}", staged.Name(),
                                      participant, owner, where)};
}

// Compares boxes with a tiling's. Its slots are the step's, or with `own`, the puts' places.
struct Comparison {
  const StagedStep& staged;
  const Tiling& tiles;
  bool own = false;
  bool met = false;
  std::optional<BoxClash> clash{};

  // It ends after one box that meets any.
  void Run(const Boxes& boxes) {
    for (const Cutting& cutting : boxes.cuttings) {
      const std::optional<std::uint32_t> box = cutting.list ? tiles.FindOverlap(cutting) : 0;
      if (box) Compare(cutting, *box);
      if (met) return;
    }
  }

  void Compare(const Cutting& cutting, std::uint32_t box) {
    const auto compare = [&](Tiling::Slot slot, const Patch& theirs) {
      const std::uint32_t end = theirs.first_array + theirs.arrays;
      cutting.ForEachPatch(box, theirs.first_array, end, [&](const Patch& ours) {
        met = true;
        const std::optional<std::uint32_t> put = own ? slot : staged.PutAt(slot);
        if (!put) return;
        BoxClash found{*put, ours, theirs};
        if (!clash || found.order() < clash->order()) clash = std::move(found);
      });
    };
    tiles.ForEachOverlap(cutting.first_array(), cutting.end_array(), cutting.BoxAt(box),
                         std::ref(compare));
  }
};

}  // namespace

Result<Fit> FitOf(const State& state, const StagedStep& staged, Rank participant,
                  const Boxes& boxes) {
  if (Status disjoint = CheckDisjoint(state, staged, participant, boxes); !disjoint) {
    return Fail(disjoint.error());
  }
  Comparison with_all{staged, staged.tiles()};
  with_all.Run(boxes);
  if (!with_all.met) return Fit::kFree;
  if (with_all.clash) return Fail(Refusal(staged, participant, *with_all.clash));

  // Each box may meet all those of a step that is cut across this one, so those are left out.
  Tiling own(staged.declaration());
  for (const Put& put : staged.contents.puts) own.Add(staged.tiles().BoxesAt(put.slot));
  Comparison with_own{staged, own, /*own=*/true};
  with_own.Run(boxes);
  if (with_own.clash) return Fail(Refusal(staged, participant, *with_own.clash));
  return Fit::kDisplacesOthers;
}

bool StartsOnPut(const StagedStep& staged, const Boxes& boxes) {
  Comparison comparison{staged, staged.tiles()};
  for (const Cutting& cutting : boxes.cuttings) {
    if (cutting.BoxAt(0).start.size() < staged.tiles().axes()) comparison.Compare(cutting, 0);
    if (comparison.clash) return true;
  }
  return false;
}

Error Conflict(const StagedStep& staged, Rank participant, std::string_view what) {
  return {Code::kConflict,
          fmt::format("{}: rank {} {}; to put other data, rewind the stream to this step first",
                      staged.Name(), participant, what)};
}

}  // namespace sluice::core
