#include "client/states/fixed_part.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/text.h"
#include "client/pieces/sorted_list.h"
#include "geometry/box.h"

namespace sluice::client {
namespace {

std::shared_ptr<FixedPiece> CopyOf(const Source& piece, const ArraySpec& array) {
  const auto pattern = geometry::Strided::Of(piece.box.count, piece.strides, SizeOf(piece.dtype));
  auto kept = std::make_shared<FixedPiece>();
  kept->values.resize(pattern.bytes());
  geometry::Gather(static_cast<const std::byte*>(piece.data), pattern, 0, kept->values);
  kept->piece = {.array = piece.array,
                 .box = piece.box,
                 .dtype = piece.dtype,
                 .data = kept->values.data(),
                 .list = piece.list,
                 .axis = piece.axis};
  kept->place = PlaceOf(piece);
  kept->tally = TallyOf(kept->piece, array);
  kept->is_shared = array.shared;
  return kept;
}

// It spares the hash for a model that gives its grid with every step.
bool HasSameBytes(const Source& piece, const FixedPiece& kept) {
  return !piece.list && piece.strides.empty() && piece.dtype == kept.piece.dtype &&
         std::memcmp(piece.data, kept.values.data(), kept.values.size()) == 0;
}

bool BoxesMeet(const FixedPiece& one, const FixedPiece& other) {
  const Source& a = one.piece;
  const Source& b = other.piece;
  return a.array == b.array && !a.list && !b.list && a.box.count.size() == b.box.count.size() &&
         geometry::Intersect(a.box, b.box);
}

// A put that has failed may be repeated with other boxes.
bool IsCutAnew(const FixedPiece& piece, const std::vector<FixedPart::Portion>& newer) {
  return std::ranges::any_of(newer, [&](const FixedPart::Portion& portion) {
    return std::ranges::any_of(portion.pieces,
                               [&](const auto& other) { return BoxesMeet(piece, *other); });
  });
}

// Takes gifts, the one that counts most first.
class PartGatherer {
 public:
  explicit PartGatherer(const Schema& schema) : schema_(schema) {}

  void Take(const Gift& gift) {
    for (const std::string& array : gift.arrays) {
      if (IsFixed(schema_, array)) given_in_.try_emplace(array, gift.step);
    }
    FixedPart::Portion portion{&gift};
    for (const std::shared_ptr<FixedPiece>& kept : gift.pieces) {
      const auto step = given_in_.find(kept->piece.array);
      if (step == given_in_.end() || step->second != gift.step || places_.contains(kept->place))
        continue;
      if (gift.fate == Gift::Fate::kFailed && !kept->saved && IsCutAnew(*kept, portions)) continue;
      portion.pieces.push_back(kept);
    }
    for (const std::shared_ptr<FixedPiece>& kept : portion.pieces) places_.insert(kept->place);
    if (!portion.pieces.empty()) portions.push_back(std::move(portion));
  }

  std::vector<FixedPart::Portion> portions;

 private:
  const Schema& schema_;
  boost::unordered_flat_map<std::string_view, Step> given_in_;
  boost::unordered_flat_set<std::uint64_t> places_;
};

}  // namespace

bool IsFixed(const Schema& schema, const std::string& array) {
  const Result<std::uint32_t> number = schema.Find(array);
  return number && schema.declaration().arrays[*number].fixed;
}

bool HasFixed(const Schema& schema, std::span<const Source> pieces) {
  return schema.has_fixed() && std::ranges::any_of(pieces, [&](const Source& piece) {
           return IsFixed(schema, piece.array);
         });
}

std::uint64_t PlaceOf(const Source& piece) {
  boost::container::small_vector<std::uint64_t, 2 * kMaxAxes + 3> words{
      DigestOf(std::as_bytes(std::span(piece.array))).low};
  words.insert(words.end(), piece.box.start.begin(), piece.box.start.end());
  for (std::size_t axis = 0; axis < piece.box.count.size(); ++axis) {
    // Lists of the same cells may skip more entries or fewer.
    const bool is_listed = piece.list && axis == piece.axis;
    words.push_back(is_listed ? piece.list.sorted().name.low : piece.box.count[axis]);
  }
  return DigestOf(std::as_bytes(std::span(words.data(), words.size()))).low;
}

core::FixedSum SumOf(const FixedGroup& pieces) {
  core::FixedSum sum;
  for (const std::shared_ptr<FixedPiece>& kept : pieces) {
    if (!kept->is_shared) sum += {kept->tally.hash, kept->tally.count.cells};
  }
  return sum;
}

Result<std::shared_ptr<Gift>> FixedPart::Keep(const Schema& schema, Step step,
                                              std::uint64_t arrival,
                                              const std::vector<Source>& pieces) {
  if (!HasFixed(schema, pieces)) return nullptr;
  const Result<std::vector<Numbered<Source>>> checked = CheckPieces(schema, pieces);
  if (!checked) return Fail(checked.error());
  auto gift = std::make_shared<Gift>(Gift{step, arrival});
  for (const auto& [number, piece] : *checked) {
    const ArraySpec& array = schema.declaration().arrays[number];
    if (!array.fixed) continue;
    const auto known = by_place_.find(PlaceOf(*piece));
    std::shared_ptr<FixedPiece> kept = known != by_place_.end() ? known->second.lock() : nullptr;
    const bool is_same =
        kept && ((kept->declared == schema.digest() && HasSameBytes(*piece, *kept)) ||
                 TallyOf(*piece, array).hash == kept->tally.hash);
    if (!is_same && kept && kept->saved) {
      return Fail(Code::kConflict,
                  "array {} is fixed, and this writer has put other values in {}: rewind to "
                  "change them",
                  Quoted(array.name), geometry::Describe(piece->box));
    }
    if (!is_same || kept->is_shared != array.shared) kept = CopyOf(*piece, array);
    kept->declared = schema.digest();
    gift->pieces.push_back(std::move(kept));
  }
  for (const Source& piece : pieces) {
    if ((gift->arrays.empty() || gift->arrays.back() != piece.array) &&
        IsFixed(schema, piece.array))
      gift->arrays.push_back(piece.array);
  }
  for (const std::shared_ptr<FixedPiece>& kept : gift->pieces) by_place_[kept->place] = kept;
  gifts_[step].push_back(gift);
  return gift;
}

void FixedPart::Renew(const std::shared_ptr<Gift>& gift) {
  std::vector<std::shared_ptr<Gift>>& of_step = gifts_[gift->step];
  if (std::ranges::count(of_step, gift) > 0) return;
  gift->fate = Gift::Fate::kRunning;
  of_step.push_back(gift);
}

void FixedPart::End(const std::shared_ptr<Gift>& gift, Gift::Fate fate) {
  using enum Gift::Fate;
  Renew(gift);
  std::vector<std::shared_ptr<Gift>>& of_step = gifts_.at(gift->step);
  gift->fate = fate;
  // It stands for the calls that it repeats, so a refusal withdraws those too, unless they count.
  std::erase_if(of_step, [&](const std::shared_ptr<Gift>& twin) {
    if (twin == gift || twin->fate == kRunning || twin->pieces != gift->pieces ||
        twin->arrays != gift->arrays) {
      return false;
    }
    gift->arrival = std::min(gift->arrival, twin->arrival);
    if (twin->fate == kSaved) gift->fate = kSaved;
    if (gift->fate == kRefused && std::ranges::all_of(gift->pieces, &FixedPiece::saved))
      gift->fate = kFailed;
    return true;
  });
  if (gift->fate != kRefused) return;
  std::erase(of_step, gift);
  if (of_step.empty()) gifts_.erase(gift->step);
}

std::vector<FixedPart::Portion> FixedPart::For(const Schema& schema, Step step,
                                               std::uint64_t arrival, const Gift* own) const {
  PartGatherer part(schema);
  if (own != nullptr) part.Take(*own);
  const auto take = [&](const auto& of_step) {
    for (const std::shared_ptr<Gift>& gift : std::views::reverse(of_step.second)) {
      if (gift.get() != own && (gift->step < step || gift->arrival <= arrival)) part.Take(*gift);
    }
  };
  // A step that comes before all that were given an array has it as the first of those does.
  const auto later = gifts_.upper_bound(step);
  std::for_each(std::reverse_iterator(later), gifts_.rend(), take);
  std::for_each(later, gifts_.end(), take);
  return std::move(part.portions);
}

FixedGroup FixedPart::GivenTo(const Schema& schema, Step step) const {
  FixedGroup pieces;
  for (const Portion& portion : For(schema, step, UINT64_MAX)) {
    if (portion.gift->step == step)
      pieces.insert(pieces.end(), portion.pieces.begin(), portion.pieces.end());
  }
  return pieces;
}

bool FixedPart::IsReplaced(const std::string& array, Step after, Step last) const {
  for (auto step = gifts_.upper_bound(after); step != gifts_.end() && step->first <= last; ++step) {
    for (const std::shared_ptr<Gift>& gift : step->second) {
      if (std::ranges::count(gift->arrays, array) > 0) return true;
    }
  }
  return false;
}

void FixedPart::Trim(Step sealed, const std::function<bool(Step, Step)>& is_open) {
  if (gifts_.size() < 2) return;
  boost::unordered_flat_map<std::string, Step> replaced_in;
  for (auto step = gifts_.upper_bound(sealed); step != gifts_.begin();) {
    auto& [number, of_step] = *--step;
    const auto is_replaced = [&, number = number](const std::string& array) {
      const auto later = replaced_in.find(array);
      return later != replaced_in.end() && !is_open(number, later->second);
    };
    std::erase_if(of_step, [&](const std::shared_ptr<Gift>& gift) {
      return std::ranges::all_of(gift->arrays, is_replaced);
    });
    for (const std::shared_ptr<Gift>& gift : of_step) {
      if (gift->fate == Gift::Fate::kRunning) continue;
      for (const std::string& array : gift->arrays) replaced_in[array] = number;
    }
    if (of_step.empty()) step = gifts_.erase(step);
  }
  erase_if(by_place_, [](const auto& known) { return known.second.expired(); });
}

}  // namespace sluice::client
