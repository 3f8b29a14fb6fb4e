#include "core/steps/fixed_arrays.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "base/growth.h"
#include "base/text.h"
#include "core/budget/reckoning.h"
#include "core/steps/repeats.h"
#include "geometry/box.h"

namespace sluice::core {
namespace {

std::uint64_t KeyOf(const ArraySpec& array) {
  return DigestOf(Encode(std::pair(array.name, array.shape))).low;
}

FixedCount CountIn(const auto& counts, std::uint64_t key) {
  const auto found = counts.find(key);
  return found != counts.end() ? found->second : FixedCount();
}

void AddCounts(const StagedStep& staged, const FixedCounts& counts, FixedCounts& to) {
  const std::vector<ArraySpec>& arrays = staged.declaration().arrays;
  for (const auto& [key, count] : counts) {
    if (key < arrays.size() ? arrays[key].fixed : key - kFirstBand < kBands) to[key] += count;
  }
}

// Neither hash depends on the order of the arrays, or on the others among them.
std::optional<FixedArrays> FixedOf(const StagedStep& staged, const Commit& last, bool repeats) {
  FixedArrays fixed{.epoch = staged.epoch, .sum = staged.contents.fixed_sum};
  FixedCounts counts = staged.contents.fixed_counts;
  if (!repeats && last.fixed) {
    fixed.sum += last.fixed->sum.hash;
    AddCounts(staged, last.fixed->counts, counts);
  }
  const std::vector<ArraySpec>& arrays = staged.declaration().arrays;
  bool any = false;
  for (std::uint32_t number = 0; number < arrays.size(); ++number) {
    const ArraySpec& array = arrays[number];
    if (!array.fixed) continue;
    any = true;
    Bytes form;
    codec::Writer out(form);
    out.Write(array.name);
    out.Write(array.dtype);
    out.Write(array.shape);
    out.Write(array.fill);
    out.Write(array.shared);
    out.Write(array.keep_bits);
    fixed.forms += DigestOf(form).low;
    FixedCount count = CountIn(counts, number);
    for (const SharedValues* values : {&staged.contents.shared, &last.shared}) {
      const auto value = values->find(number);
      if (value == values->end()) continue;
      out.Write(value->second);
      fixed.sum += DigestOf(form).low;
      count = {1, 1};
      break;
    }
    if (count.cells > 0) fixed.counts.emplace(KeyOf(array), count);
  }
  for (auto band = counts.lower_bound(kFirstBand); band != counts.end(); ++band) {
    fixed.bands.resize(kBands);
    fixed.bands[band->first - kFirstBand] = band->second;
  }
  return any ? std::optional(fixed) : std::nullopt;
}

// There may be other values, and cells that held the fill value may be left out. But with fewer of
// both, some writer has not put its part.
bool IsLoss(const FixedCount& lost) {
  return static_cast<std::int64_t>(lost.cells) > 0 && static_cast<std::int64_t>(lost.values) > 0;
}

// Names what has lost cells, if anything has. An array that is put all over has not.
std::optional<std::string> FindLoss(const StagedStep& staged, const FixedArrays& own,
                                    const FixedCounts& lost) {
  const std::vector<ArraySpec>& arrays = staged.declaration().arrays;
  std::vector<std::string> with_holes;
  for (std::uint32_t number = 0; number < arrays.size(); ++number) {
    const ArraySpec& array = arrays[number];
    if (!array.fixed) continue;
    const std::uint64_t all = array.shared ? 1 : geometry::Elements(array.shape);
    if (CountIn(own.counts, KeyOf(array)).cells >= all) continue;
    if (IsLoss(CountIn(lost, number))) return "the fixed array " + Quoted(array.name);
    if (!array.shared) with_holes.push_back(array.name);
  }
  const auto is_loss = [](const auto& band) { return IsLoss(band.second); };
  if (with_holes.empty() || std::none_of(lost.lower_bound(kFirstBand), lost.end(), is_loss))
    return std::nullopt;
  return with_holes.size() == 1 ? "the fixed array " + Quoted(with_holes[0]) : "its fixed arrays";
}

FixedCounts LostSince(const FixedArrays& known, const StagedStep& staged, const FixedArrays& own) {
  const auto less = [](const FixedCount& had, const FixedCount& has) {
    return FixedCount{had.cells - has.cells, had.values - has.values};
  };
  FixedCounts lost;
  const std::vector<ArraySpec>& arrays = staged.declaration().arrays;
  for (std::uint32_t number = 0; number < arrays.size(); ++number) {
    if (!arrays[number].fixed) continue;
    const std::uint64_t key = KeyOf(arrays[number]);
    lost[number] = less(CountIn(known.counts, key), CountIn(own.counts, key));
  }
  if (own.forms != known.forms) return lost;
  for (std::uint32_t band = 0; band < std::min(known.bands.size(), own.bands.size()); ++band)
    lost[kFirstBand + band] = less(known.bands[band], own.bands[band]);
  return lost;
}

Status CheckSame(const StagedStep& staged, const FixedArrays& own, const FixedArrays& known) {
  if (own.forms != known.forms) {
    return Fail(Code::kConflict,
                "{} declares other fixed arrays than the stream has, by name, type, shape, "
                "precision or fill value: rewind to change them",
                staged.Name());
  }
  if (own.sum == known.sum) return {};
  return Fail(Code::kConflict,
              "{} has other values in its fixed arrays than the stream has, from this rank or "
              "another: every new writer must put its part of them once, one that gives a step "
              "some of an array must give all of its part, and other values need a rewind",
              staged.Name());
}

// An export may hold steps of several attempts, and an older one has no record of its fixed arrays.
bool ImportReplaces(const Stream& stream, const StagedStep& staged, const FixedArrays& own) {
  const FixedArrays& known = stream.fixed.value();
  if (AttemptOf(own.epoch) != AttemptOf(known.epoch))
    return AttemptOf(own.epoch) > AttemptOf(known.epoch);
  return stream.End() == staged.step + 1 && (own.forms != known.forms || own.sum != known.sum);
}

std::optional<FixedSum> PartOfRank(const StagedStep& staged, Rank rank) {
  const StepContents& contents = staged.contents;
  if (!contents.fixed_parts || !staged.catalog.present()) return std::nullopt;
  FixedSum part;
  for (const auto& [place, sum] : contents.fixed_parts->puts) {
    if (contents.puts[place].participant == rank) part += sum;
  }
  return part;
}

const StagedStep* LastCompleteBefore(const State& state, const Stream& stream, Step step) {
  const auto is_fit = [&](const StagedStep* each) {
    return each->complete() && !each->origin && each->epoch == stream.epoch();
  };
  for (auto live = stream.steps.live.lower_bound(step); live != stream.steps.live.begin();) {
    if (const StagedStep* const each = &state.steps.at((--live)->second); is_fit(each)) return each;
  }
  for (const auto& [number, generation] : std::views::reverse(stream.steps.remembered)) {
    if (const StagedStep* const each = &state.remembered.at(generation); is_fit(each)) return each;
  }
  return nullptr;
}

}  // namespace

bool IsOtherPart(const State& state, const Stream& stream, const StagedStep& staged,
                 const Commit& commit, bool repeats) {
  const StagedStep* const known = LastCompleteBefore(state, stream, staged.step);
  if (known == nullptr || known->declared != staged.declared) return false;
  for (const auto& [array, value] : commit.shared) {
    const auto had = known->contents.shared.find(array);
    if (staged.declaration().arrays[array].fixed && had != known->contents.shared.end() &&
        had->second != value) {
      return true;
    }
  }
  if (repeats || !commit.fixed) return false;
  const std::optional<FixedSum> had = PartOfRank(*known, commit.participant);
  std::optional<FixedSum> has = PartOfRank(staged, commit.participant);
  if (!had || !has) return false;
  *has += commit.fixed->sum;
  return has->cells == had->cells && has->hash != had->hash;
}

bool HasCountedFixed(const Stream& stream) {
  return stream.fixed && AttemptOf(stream.fixed->epoch) == stream.epochs.attempt;
}

Status CheckRanksPart(const StagedStep& staged, const Commit& seal, bool repeats) {
  const std::optional<FixedParts>& parts = staged.contents.fixed_parts;
  if (staged.origin || (!parts && !staged.contents.puts.empty())) return {};
  std::uint64_t has = 0;
  if (parts && parts->unsealed.contains(seal.participant))
    has = parts->unsealed.at(seal.participant);
  if (repeats && seal.fixed) has -= seal.fixed->sum.hash;
  if (has == (seal.fixed ? seal.fixed->earlier : 0)) return {};
  return Fail(Code::kConflict,
              "{}: what rank {} has put of the fixed arrays is not its writer's part of them; to "
              "put the step anew, rewind the stream to it first",
              staged.Name(), seal.participant);
}

Status CheckFixed(const Stream& stream, const StagedStep& staged, const Commit& last,
                  bool repeats) {
  if (staged.origin) return {};
  const std::optional<FixedArrays> own = FixedOf(staged, last, repeats);
  if (!own) return {};
  if (HasCountedFixed(stream)) return CheckSame(staged, *own, stream.fixed.value());
  if (const auto lost = stream.fixed
                            ? FindLoss(staged, *own, LostSince(*stream.fixed, staged, *own))
                            : std::nullopt) {
    return Fail(Code::kConflict,
                "{} lacks values that {} had before the rewind, from this rank or another: every "
                "new writer must put its part once, with the fill value where cells are to be "
                "empty",
                staged.Name(), *lost);
  }
  FixedCounts given_up = staged.contents.fixed_given_up;
  if (last.fixed && !HasSealed(staged, last.participant))
    AddCounts(staged, last.fixed->given_up, given_up);
  const std::optional<std::string> lost = FindLoss(staged, *own, given_up);
  if (!lost) return {};
  return Fail(Code::kConflict,
              "{} lacks values that {} had in an earlier step, from this rank or another: a writer "
              "that gives a step some of an array must give all of its part, with the fill value "
              "where cells are to be empty",
              staged.Name(), *lost);
}

void CountFixed(State& state, StagedStep& staged, const Commit& commit, bool repeats) {
  StepContents& contents = staged.contents;
  std::optional<FixedParts>& parts = contents.fixed_parts;
  if (!repeats && contents.puts.size() == 1) parts.emplace();
  if (!commit.fixed) return;
  const FixedPut& put = *commit.fixed;
  if (!repeats) {
    contents.fixed_sum += put.sum.hash;
    AddCounts(staged, put.counts, contents.fixed_counts);
  }
  if (!repeats && parts && put.sum.cells > 0) {
    PushBack(parts->puts, {static_cast<std::uint32_t>(contents.puts.size() - 1), put.sum});
    if (!commit.seal) parts->unsealed[commit.participant] += put.sum.hash;
  }
  if (commit.seal) AddCounts(staged, put.given_up, contents.fixed_given_up);
  if (commit.seal && parts) parts->unsealed.erase(commit.participant);
  ReckonStep(state, staged);
}

void NoteFixed(Stream& stream, StagedStep& staged) {
  if (staged.origin || !HasCountedFixed(stream)) {
    std::optional<FixedArrays> own = FixedOf(staged, {}, /*repeats=*/true);
    if (own && (!staged.origin || !stream.fixed || ImportReplaces(stream, staged, *own)))
      stream.fixed = std::move(own);
  }
  staged.contents.fixed_counts.clear();
  staged.contents.fixed_given_up.clear();
}

}  // namespace sluice::core
