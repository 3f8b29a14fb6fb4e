// A writer is given its fixed arrays in its first step, and brings them in the seals of the others.
// So two writers that began at different steps cut one step differently, though their programs are
// the same. The later one then tries the earlier one's cut. See journal/fixed-arrays.md.
#include <algorithm>

#include "client/writing/contents.h"
#include "client/writing/writing.h"

namespace sluice::client {
namespace {

PutCall PartOf(const PutCall& whole, std::vector<Source> pieces, FixedPieces::Totals totals) {
  return {.step = whole.step,
          .schema = whole.schema,
          .pieces = std::move(pieces),
          .seal = whole.seal,
          .shared = whole.shared,
          .copies = whole.copies,
          .tries = whole.tries,
          .fixed = std::make_shared<const FixedPieces::Load>(FixedPieces::Load{std::move(totals)}),
          .alone = true};
}

PutCall WithoutAdded(const PutCall& seal) {
  PutCall bare = PartOf(seal, seal.pieces, seal.fixed->of_given);
  std::erase_if(bare.pieces, [&](const Source& piece) {
    return std::ranges::any_of(seal.fixed->added,
                               [&](const auto& kept) { return kept->piece.data == piece.data; });
  });
  return bare;
}

PutCall WithoutFixed(const PutCall& put) {
  PutCall rest = PartOf(put, put.pieces, {});
  std::erase_if(rest.pieces, [&](const Source& piece) { return IsFixed(*put.schema, piece); });
  const std::vector<ArraySpec>& arrays = put.schema->declaration().arrays;
  // A draft may leave its shared ones to the seal too.
  if (put.draft)
    std::erase_if(rest.shared, [&](const auto& own) { return arrays[own.first].fixed; });
  return rest;
}

PutCall OnlyFixed(const PutCall& put) {
  PutCall fixed = PartOf(put, {}, put.fixed->totals);
  fixed.shared.clear();
  for (const auto& kept : put.fixed->given) fixed.pieces.push_back(kept->piece);
  return fixed;
}

}  // namespace

Steps<void> Writing::RepeatApart(Tries& tries, WriterState& writer, const Turn& turn, PutCall& call,
                                 Error refusal) {
  const Status refused = Fail(refusal);
  if (refusal.code != Code::kConflict && refusal.code != Code::kOverlap) co_return refused;
  const auto unless_refused = [&](const Status& other) {
    return other || !IsRefusalForGood(other.error()) ? other : refused;
  };
  const FixedPieces::Load& load = *call.fixed;
  // Only pieces that another step has taken may be left out, since nothing compares them here.
  const bool applies =
      call.seal ? !load.added.empty() && std::ranges::all_of(load.added, &FixedPieces::Kept::saved)
                : load.HasFresh();
  if (!applies || !call.contents) co_return refused;
  call.alone = true;
  PutCall rest = call.seal ? WithoutAdded(call) : WithoutFixed(call);
  if (call.buffer && !rest.pieces.empty()) co_return refused;  // Their memory has been given back.
  rest.only_repeats = !call.seal || refusal.code == Code::kConflict;
  Status saved;
  if (call.seal || !rest.pieces.empty() || !rest.shared.empty())
    saved = co_await Save(tries, writer, turn, rest);
  if (call.seal || !saved) co_return unless_refused(saved);

  PutCall fixed = OnlyFixed(call);
  Result<PutContents> contents = ArrangePut(fixed, writer.participant);
  if (!contents) co_return refused;
  fixed.contents = std::make_shared<const PutContents>(*std::move(contents));
  fixed.asks_if_sealed = true;
  for (;;) {
    auto begun = Begin(tries, writer, fixed, std::nullopt);
    const Result<wire::Grant> grant = co_await begun;
    if (grant && !grant->sealed_without) break;
    // Either the step can take no more, and the repeat of its seal will compare them. Or this run
    // may add nothing until it has repeated an earlier one's puts, and a draft's adds can wait.
    if (grant || (call.draft && grant.error().code == Code::kConflict)) {
      FixedPieces::LeaveToSeal(call.step, *std::exchange(call.fixed, nullptr));
      co_return Status();
    }
    const bool again = co_await tries.Retry(grant.error());
    if (!again) co_return unless_refused(Fail(grant.error()));
  }
  if (rest.pieces.empty()) co_return refused;
  saved = co_await Save(tries, writer, turn, fixed);
  co_return unless_refused(saved);
}

}  // namespace sluice::client
