#include "client/states/fixed_pieces.h"

#include <algorithm>
#include <cstring>
#include <ranges>
#include <set>

#include "base/text.h"
#include "client/pieces/sorted_list.h"
#include "geometry/box.h"

namespace sluice::client {
namespace {

// Past so many unsealed steps, a seal would bring a piece twice, and be refused as an overlap.
constexpr std::size_t kStepsRemembered = 256;

std::shared_ptr<FixedPieces::Kept> CopyOf(const Source& piece, const FixedSum& sum) {
  const auto pattern = geometry::Strided::Of(piece.box.count, piece.strides, SizeOf(piece.dtype));
  auto kept = std::make_shared<FixedPieces::Kept>();
  kept->values.resize(pattern.bytes());
  geometry::Gather(static_cast<const std::byte*>(piece.data), pattern, 0, kept->values);
  kept->piece = {.array = piece.array,
                 .box = piece.box,
                 .dtype = piece.dtype,
                 .data = kept->values.data(),
                 .list = piece.list,
                 .axis = piece.axis};
  kept->sum = sum;
  return kept;
}

// It spares the hash for a model that gives its grid with every step.
bool HasSameBytes(const Source& piece, const FixedPieces::Kept& kept) {
  return !piece.list && piece.strides.empty() && piece.dtype == kept.piece.dtype &&
         std::memcmp(piece.data, kept.values.data(), kept.values.size()) == 0;
}

bool WasGiven(const FixedPieces::Kept& kept, Step step) {
  return std::ranges::find(kept.given_to, step) != kept.given_to.end();
}

}  // namespace

bool IsFixed(const Schema& schema, const Source& piece) {
  const Result<std::uint32_t> array = schema.Find(piece.array);
  return array && schema.declaration().arrays[*array].fixed;
}

bool HasFixed(const Schema& schema, std::span<const Source> pieces) {
  return schema.has_fixed() &&
         std::ranges::any_of(pieces, [&](const Source& piece) { return IsFixed(schema, piece); });
}

bool FixedPieces::Load::HasFresh() const { return !std::ranges::all_of(given, &Kept::saved); }

void FixedPieces::Count(std::uint32_t number, const ArraySpec& array, const FixedSum& sum,
                        Totals& totals) const {
  if (array.shared) return;
  totals.sum += sum.hash;
  if (counts_) totals.counts[number] += sum.count;
}

FixedPieces::Place FixedPieces::PlaceOf(const Source& piece) {
  if (!piece.list) return {piece.box.start, piece.box.count, Digest{}, 0};
  Dims count = piece.box.count;
  count[piece.axis] = 0;  // Lists of the same cells may skip more entries or fewer.
  return {piece.box.start, count, piece.list.sorted().name, piece.axis};
}

std::shared_ptr<FixedPieces::Kept> FixedPieces::Find(const Source& piece) const {
  const auto part = parts_.find(piece.array);
  if (part == parts_.end()) return nullptr;
  const auto kept = part->second.pieces.find(PlaceOf(piece));
  return kept != part->second.pieces.end() ? kept->second : nullptr;
}

Result<FixedPieces::Load> FixedPieces::Complete(const Schema& schema, Step step, bool seals,
                                                std::vector<Source>& pieces) {
  const Result<std::vector<Numbered<Source>>> checked = CheckPieces(schema, pieces);
  if (!checked) return Fail(checked.error());
  Load load;
  std::vector<std::shared_ptr<Kept>> fresh;
  for (const auto& [number, piece] : *checked) {
    const ArraySpec& array = schema.declaration().arrays[number];
    if (!array.fixed) continue;
    std::shared_ptr<Kept> kept = Find(*piece);
    const bool repeats = kept && kept->declared == schema.digest() && HasSameBytes(*piece, *kept);
    const FixedSum sum = repeats ? kept->sum : FixedSumOf(*piece, array);
    Count(number, array, sum, load.totals);
    if (!keeps_) continue;
    if (kept && kept->sum.hash != sum.hash && kept->saved) {
      return Fail(Code::kConflict,
                  "array {} is fixed, and this writer has put other values in {}: rewind to "
                  "change them",
                  Quoted(array.name), geometry::Describe(piece->box));
    }
    if (!kept || kept->sum.hash != sum.hash) kept = fresh.emplace_back(CopyOf(*piece, sum));
    kept->declared = schema.digest();
    load.given.push_back(std::move(kept));
  }
  for (const std::shared_ptr<Kept>& kept : fresh) Keep(step, kept, load);
  load.of_given = load.totals;
  if (seals) {
    AddLacking(schema, step, load, pieces);
    return load;
  }
  for (const std::shared_ptr<Kept>& kept : load.given) {
    if (!WasGiven(*kept, step)) kept->given_to.push_back(step);
    if (kept->given_to.size() > kStepsRemembered) kept->given_to.erase(kept->given_to.begin());
  }
  return load;
}

void FixedPieces::Keep(Step step, const std::shared_ptr<Kept>& kept, const Load& load) {
  Part& part = parts_[kept->piece.array];
  const Place place = PlaceOf(kept->piece);
  if (!part.pieces.contains(place) && std::exchange(part.begun_in, step) != step) {
    const std::set given(load.given.begin(), load.given.end());
    std::erase_if(part.pieces, [&](const auto& earlier) {
      return !given.contains(earlier.second) && !WasGiven(*earlier.second, step);
    });
  }
  part.pieces[place] = kept;
}

void FixedPieces::AddLacking(const Schema& schema, Step step, Load& load,
                             std::vector<Source>& pieces) const {
  const std::set given(load.given.begin(), load.given.end());
  for (const auto& [name, part] : parts_) {
    const Result<std::uint32_t> number = schema.Find(name);
    const ArraySpec* const array = number ? &schema.declaration().arrays[*number] : nullptr;
    if (array == nullptr || !array->fixed) continue;
    for (const std::shared_ptr<Kept>& kept : std::views::values(part.pieces)) {
      if (given.contains(kept) || WasGiven(*kept, step)) continue;
      pieces.push_back(kept->piece);
      load.added.push_back(kept);
      load.added_bytes += kept->values.size();
      Count(*number, *array, kept->sum, load.totals);
    }
  }
}

void FixedPieces::NoteSaved(const Load& load) {
  for (const std::shared_ptr<Kept>& kept : load.given) kept->saved = true;
  for (const std::shared_ptr<Kept>& kept : load.added) kept->saved = true;
}

void FixedPieces::LeaveToSeal(Step step, const Load& load) {
  for (const std::shared_ptr<Kept>& kept : load.given) std::erase(kept->given_to, step);
}

void FixedPieces::NoteRefused(Step step, const Load& load) {
  LeaveToSeal(step, load);
  for (const std::shared_ptr<Kept>& kept : load.given) {
    if (!kept->saved && Find(kept->piece) == kept)
      parts_.at(kept->piece.array).pieces.erase(PlaceOf(kept->piece));
  }
}

}  // namespace sluice::client
