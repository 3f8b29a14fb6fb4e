#include "client/writing/cutting.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "client/pieces/shared_values.h"
#include "client/pieces/sorted_list.h"
#include "client/writing/contents.h"

namespace sluice::client {
namespace {

bool KeepsFixed(const WriterState& writer, const PutCall& call) {
  return call.schema && call.schema->has_fixed() && writer.fixed.keeps && !call.bundle;
}

void AddCounts(std::uint32_t array, const FixedTally& tally, bool subtracts,
               core::FixedCounts& to) {
  const auto add = [&](std::uint32_t key, const core::FixedCount& count) {
    to[key] += subtracts ? core::FixedCount{0 - count.cells, 0 - count.values} : count;
  };
  add(array, tally.count);
  for (const auto& [band, count] : tally.bands) add(band, count);
}

void AddCounts(const Schema& schema, const FixedGroup& pieces, bool subtracts,
               core::FixedCounts& to) {
  for (const std::shared_ptr<FixedPiece>& kept : pieces) {
    if (!kept->is_shared)
      AddCounts(schema.Find(kept->piece.array).value(), kept->tally, subtracts, to);
  }
}

core::FixedCounts GivenUp(const FixedState& fixed, const Schema& schema,
                          const CutRequest& request) {
  core::FixedCounts lost;
  const Step first = fixed.steps.first().value_or(request.step);
  if (first >= request.step) return lost;
  AddCounts(schema, fixed.part.GivenTo(schema, first), /*subtracts=*/false, lost);
  for (const FixedPart::Portion& portion : request.part)
    AddCounts(schema, portion.pieces, /*subtracts=*/true, lost);
  std::erase_if(lost, [](const auto& entry) { return entry.second == core::FixedCount(); });
  return lost;
}

// An import's pieces all count as its own.
Status TellOfGiven(const FixedState& fixed, PutCall& call) {
  const Schema& schema = *call.schema;
  call.fixed.value().told.reset();
  if (fixed.put_by_another != 0) call.fixed->told = {.earlier = fixed.put_by_another};
  return CheckPieces(schema, call.pieces).map([&](const std::vector<Numbered<Source>>& checked) {
    for (const auto& [number, piece] : checked) {
      const ArraySpec& array = schema.declaration().arrays[number];
      if (!array.fixed) continue;
      const FixedTally tally = TallyOf(*piece, array);
      std::optional<core::FixedPut>& told = call.fixed.value().told;
      if (!told) told.emplace();
      told->sum += {tally.hash, tally.count.cells};
      AddCounts(number, tally, /*subtracts=*/false, told->counts);
    }
  });
}

// The part's shared pieces go to `shared`, but for the call's own.
CutRequest RequestOf(WriterState& writer, const PutCall& call, bool has_own, bool needs_part,
                     FixedGroup& shared) {
  const std::shared_ptr<Gift>& gift = call.fixed.value().gift;
  CutRequest request{has_own, call.seal, call.step, gift.get(), {}};
  if (gift) writer.fixed.part.Renew(gift);
  if (needs_part) {
    request.part = writer.fixed.part.For(*call.schema, call.step, call.arrival, gift.get());
  } else if (gift) {
    request.part = {{gift.get(), gift->pieces}};
  }
  for (auto& [from, pieces] : request.part) {
    const auto taken = std::ranges::stable_partition(
        pieces, [](const std::shared_ptr<FixedPiece>& kept) { return !kept->is_shared; });
    if (from != gift.get() && call.seal) shared.insert(shared.end(), taken.begin(), taken.end());
    pieces.erase(taken.begin(), taken.end());
  }
  std::erase_if(request.part, [](const auto& portion) { return portion.pieces.empty(); });
  return request;
}

bool HasCells(const Source& piece) {
  return std::ranges::count(piece.box.count, 0) == 0 &&
         !(piece.list && piece.list.sorted().indices.empty());
}

void AppendPieces(const FixedGroup& kept, std::vector<Source>& pieces) {
  pieces.reserve(pieces.size() + kept.size());
  for (const std::shared_ptr<FixedPiece>& each : kept) pieces.push_back(each->piece);
}

// Every seal has all of them, since a step takes a shared value any number of times.
Status SetShared(PutCall& call, FixedGroup shared) {
  FixedLoad& load = call.fixed.value();
  if (shared == load.shared) return {};
  for (const std::shared_ptr<FixedPiece>& kept : load.shared)
    call.shared.erase(call.schema->Find(kept->piece.array).value());
  load.shared = std::move(shared);
  std::vector<Source> pieces;
  AppendPieces(load.shared, pieces);
  return TakeShared(*call.schema, pieces, call.shared);
}

std::optional<core::FixedPut> TellOf(const FixedState& fixed, const PutCall& call) {
  const FixedCut& cut = call.fixed.value().cut;
  if (cut.pieces.empty() && !call.seal) return std::nullopt;
  core::FixedPut told{.sum = SumOf(cut.pieces), .alone = !cut.has_own};
  if (fixed.counts) AddCounts(*call.schema, cut.pieces, /*subtracts=*/false, told.counts);
  return told;
}

// For a call whose pieces are those of the plan's last put.
Status Follow(const FixedState& fixed, PutCall& call, const CutRequest& request, CutPlan& plan,
              FixedGroup shared) {
  FixedLoad& load = call.fixed.value();
  load.cut = std::move(plan.last);
  load.debt = plan.debt;
  load.told = TellOf(fixed, call);
  if (call.seal) {
    core::FixedPut& told = load.told.value();
    told.earlier = plan.part_hash - told.sum.hash;
    if (fixed.counts) told.given_up = GivenUp(fixed, *call.schema, request);
  }
  return SetShared(call, std::move(shared));
}

std::shared_ptr<const FixedLoad::Own> OwnOf(const PutCall& call) {
  const FixedLoad& load = call.fixed.value();
  if (load.own) return load.own;
  const auto end = call.pieces.end() - std::ssize(load.cut.pieces);
  return std::make_shared<const FixedLoad::Own>(
      FixedLoad::Own{{call.pieces.begin(), end}, call.contents});
}

std::vector<Source> PiecesOf(const FixedCut& cut, const FixedLoad::Own& own) {
  std::vector<Source> pieces = cut.has_own ? own.pieces : std::vector<Source>();
  AppendPieces(cut.pieces, pieces);
  return pieces;
}

// The caller may have its memory back, so its own pieces are read from wherever they were before.
Status SetCut(PutCall& call, Rank participant, const FixedCut& cut) {
  FixedLoad& load = call.fixed.value();
  load.own = OwnOf(call);
  std::vector<Source> pieces = PiecesOf(cut, *load.own);
  Result<PutContents> contents = ArrangePieces(*call.schema, participant, pieces);
  if (!contents) return Fail(std::move(contents.error()));
  const PutContents& before = *load.own->contents;
  std::vector<const transfer::PutJob::Part*> parts(cut.has_own ? load.own->pieces.size() : 0);
  for (std::size_t part = 0; part < before.sources.size(); ++part) {
    if (before.sources[part] < parts.size()) parts[before.sources[part]] = &before.parts[part];
  }
  for (std::size_t part = 0; part < contents->sources.size(); ++part) {
    if (contents->sources[part] < parts.size())
      contents->parts[part] = *parts[contents->sources[part]];
  }
  call.pieces = std::move(pieces);
  call.contents = std::make_shared<const PutContents>(*std::move(contents));
  call.joinable.reset();
  load.cut = cut;
  return {};
}

Result<PutCall> RepeatOf(const WriterState& writer, const PutCall& call, const FixedCut& cut) {
  PutCall repeat{.step = call.step,
                 .schema = call.schema,
                 .seal = false,
                 .tries = call.tries,
                 .fixed = FixedLoad{.cut_at = UINT64_MAX, .own = OwnOf(call)},
                 .alone = true};
  return SetCut(repeat, writer.participant, cut).map([&] {
    repeat.fixed.value().told = TellOf(writer.fixed, repeat);
    return std::move(repeat);
  });
}

std::optional<CutPlan> PlanFor(const WriterState& writer, const PutCall& call,
                               const CutRequest& request) {
  const StepHolds& holds = writer.fixed.steps.HoldsOf(call.step);
  if (!holds.listed) return CutAsCalled(request, holds);
  const std::shared_ptr<const FixedLoad::Own> own = OwnOf(call);
  return CutAsListed(request, holds, [&](const FixedCut& cut) {
    const Result<PutContents> contents =
        ArrangePieces(*call.schema, writer.participant, PiecesOf(cut, *own));
    return contents ? contents->packed.digest.low : 0;
  });
}

bool HasOwn(const PutCall& call) {
  const FixedLoad& load = call.fixed.value();
  const PutContents& contents = load.own ? *load.own->contents : *call.contents;
  const std::size_t own =
      load.own ? load.own->pieces.size() : call.pieces.size() - load.cut.pieces.size();
  return std::ranges::any_of(contents.sources, [&](std::uint32_t piece) { return piece < own; });
}

}  // namespace

Status KeepFixed(WriterState& writer, PutCall& call) {
  if (call.fixed || !call.schema || !call.schema->has_fixed()) return {};
  FixedState& fixed = writer.fixed;
  Result<std::shared_ptr<Gift>> gift = nullptr;
  if (fixed.keeps) gift = fixed.part.Keep(*call.schema, call.step, call.arrival, call.pieces);
  if (!gift) return Fail(std::move(gift.error()));
  call.fixed.emplace().gift = *gift;
  if (*gift) ++fixed.version;
  if (fixed.keeps) fixed.steps.Open(call.step);
  return {};
}

Status CutFirst(WriterState& writer, PutCall& call) {
  Status taken = KeepFixed(writer, call).and_then([&] {
    return TakeShared(*call.schema, call.pieces, call.shared);
  });
  if (!taken || !call.fixed) return taken;
  if (!writer.fixed.keeps) return TellOfGiven(writer.fixed, call);
  call.pieces.resize(call.pieces.size() - call.fixed->cut.pieces.size());
  if (call.fixed->gift) {
    std::erase_if(call.pieces,
                  [&](const Source& piece) { return IsFixed(*call.schema, piece.array); });
  }
  const bool has_own = std::ranges::any_of(call.pieces, HasCells);
  FixedGroup shared;
  const CutRequest request = RequestOf(writer, call, has_own, call.seal, shared);
  const StepHolds& holds = writer.fixed.steps.HoldsOf(call.step);
  CutPlan plan = CutAsCalled(request, holds);
  AppendPieces(plan.last.pieces, call.pieces);
  if (!holds.listed) NoteCut(writer, call);
  return Follow(writer.fixed, call, request, plan, std::move(shared));
}

bool MayBeCutOtherwise(const WriterState& writer, const PutCall& call) {
  if (!KeepsFixed(writer, call)) return false;
  const StepHolds& holds = writer.fixed.steps.HoldsOf(call.step);
  if (!holds.listed) return false;
  if (call.seal || (call.fixed && call.fixed->own)) return true;
  if (holds.Lists(call.contents->packed.digest.low)) return false;
  if (call.fixed && call.fixed->gift) return true;
  const auto& with_fixed = holds.listed->fixed;
  return !writer.fixed.part.empty() && !(with_fixed && with_fixed->empty());
}

Result<std::vector<PutCall>> CutAgain(WriterState& writer, PutCall& call) {
  std::vector<PutCall> repeats;
  if (!KeepsFixed(writer, call) || !call.contents) return repeats;
  if (call.fixed && call.fixed->cut_at >= writer.fixed.version) return repeats;
  if (!call.seal && !MayBeCutOtherwise(writer, call) && !(call.fixed && call.fixed->own))
    return repeats;
  FixedLoad& load = call.fixed ? *call.fixed : call.fixed.emplace();
  const bool has_own = HasOwn(call);
  if (!load.own) load.cut.has_own = has_own;
  FixedGroup shared;
  const CutRequest request = RequestOf(writer, call, has_own, /*needs_part=*/true, shared);
  std::optional<CutPlan> plan = PlanFor(writer, call, request);
  if (!plan) {
    return Fail(Code::kConflict,
                "rank {} has sealed, with other values in its fixed arrays; to put other data, "
                "rewind the stream to this step first",
                writer.participant);
  }
  for (const FixedCut& cut : plan->repeats) {
    Result<PutCall> repeat = RepeatOf(writer, call, cut);
    if (!repeat) return Fail(std::move(repeat.error()));
    repeats.push_back(*std::move(repeat));
  }
  if (plan->last.has_own != load.cut.has_own || plan->last.pieces != load.cut.pieces) {
    if (Status set = SetCut(call, writer.participant, plan->last); !set) return Fail(set.error());
  }
  if (repeats.empty()) NoteCut(writer, call);
  return Follow(writer.fixed, call, request, *plan, std::move(shared)).map([&] {
    return std::move(repeats);
  });
}

void NoteCut(const WriterState& writer, PutCall& call) {
  call.fixed.value().cut_at = writer.fixed.version;
}

Status CheckNoneOmitted(const WriterState& writer, const PutCall& seal) {
  const FixedState& fixed = writer.fixed;
  if (fixed.steps.omissions().empty() || !seal.seal || !KeepsFixed(writer, seal)) return {};
  std::set<std::uint64_t> places;
  for (const auto& [gift, pieces] : fixed.part.For(*seal.schema, seal.step, seal.arrival)) {
    for (const std::shared_ptr<FixedPiece>& kept : pieces) places.insert(kept->place);
  }
  for (const auto& [step, array, place, refusal] : fixed.steps.omissions()) {
    const bool holds_back =
        refusal ? step < seal.step && seal.arrival < refusal->first_put_after : step <= seal.step;
    if (!holds_back || !IsFixed(*seal.schema, array) || places.contains(place) ||
        fixed.part.IsReplaced(array, step, seal.step)) {
      continue;
    }
    return Fail(Code::kCancelled,
                "rank {} did not seal, because its put of the fixed array {} in step {} failed: "
                "give this step the rank's part of that array first",
                writer.participant, Quoted(array), step);
  }
  return {};
}

}  // namespace sluice::client
