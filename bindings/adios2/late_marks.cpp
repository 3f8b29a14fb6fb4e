#include "late_marks.h"

#include <bit>
#include <cmath>
#include <limits>
#include <ranges>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/text.h"
#include "packing/marks.h"
#include "packing/plain_arithmetic.h"
#include "precision.h"
#include "protocol/stream_commands.h"

namespace sluice::adios {
namespace {

// So that a restart from before a stray value is not refused for it.
constexpr std::size_t kMostPeriods = 6;
// This leaves a double its sign, its exponent and four bits.
constexpr int kDroppedBits = 48;
constexpr std::size_t kHeadBytes = core::Mark::kMaxBytes;

long double BoundOf(std::uint16_t top) {
  return std::bit_cast<double>(std::uint64_t{top} << kDroppedBits);
}

// The top of a double that is at most `least`.
std::uint16_t BoundBelow(long double least) {
  const auto top = static_cast<std::uint16_t>(
      std::bit_cast<std::uint64_t>(static_cast<double>(least)) >> kDroppedBits);
  return BoundOf(top) > least ? top + 1 : top;
}

std::uint32_t HashOfName(std::string_view name) {
  return static_cast<std::uint32_t>(ChecksumOf(std::as_bytes(std::span(name))));
}

// It sorts before the name of every variable.
std::string NameOfCrowd(std::size_t number) { return '\0' + std::to_string(number); }

// Whether some rounding could have changed it into a value of that range.
bool MayHaveBeenRounded(long double mark, const std::array<std::uint16_t, 2>& range) {
  if (mark == 0 || !std::isfinite(mark)) return false;
  const long double reach = std::abs(mark) / 2 + std::numeric_limits<float>::min();
  return mark + reach >= BoundOf(range[0]) && reach - mark >= BoundOf(range[1]);
}

}  // namespace

LateMarks::Summary LateMarks::SummaryOf(const Period& period) {
  Summary summary{period.first};
  static_assert(summary.ranges.size() == packing::kMarkAttributes.size());
  for (std::size_t kind = 0; kind < summary.ranges.size(); ++kind) {
    if (FindAttribute(period.rounding.marks, packing::kMarkAttributes[kind]) == nullptr)
      summary.ranges[kind] = period.range;
  }
  return summary;
}

void LateMarks::Include(std::optional<Summary>& into, const Summary& more) {
  if (!into) into = more;
  into->first = std::min(into->first, more.first);
  for (std::size_t kind = 0; kind < more.ranges.size(); ++kind) {
    const auto& other = more.ranges[kind];
    auto& range = into->ranges[kind];
    if (!other) continue;
    if (!range) range = other;
    for (std::size_t end = 0; end < range->size(); ++end) {
      (*range)[end] = std::ranges::min((*range)[end], (*other)[end], {}, BoundOf);
    }
  }
}

Bytes LateMarks::NoteWith(const Variables& variables) const {
  std::optional<Summary> all = forgotten_;
  for (const Rounded& rounded : std::views::values(variables)) {
    for (const Period& period : rounded.periods) Include(all, SummaryOf(period));
  }
  if (!all) return {};
  Bytes note = Encode(Head{*all, digest_});
  note.insert(note.begin(), static_cast<std::byte>(note.size()));
  note.resize(kHeadBytes);
  std::ranges::copy(Encode(std::pair(forgotten_, variables)), std::back_inserter(note));
  return note;
}

Step LateMarks::ForgetFrom(Variables& variables, Step first) {
  Step end = 0;
  for (auto& [type, periods, members] : std::views::values(variables)) {
    std::erase_if(periods, [first](const Period& period) { return period.first >= first; });
    if (!periods.empty()) end = std::max(end, periods.back().first + 1);
  }
  std::erase_if(variables, [](const auto& variable) { return variable.second.periods.empty(); });
  return end;
}

void LateMarks::Resume(ByteView stored, Step next) {
  using Rest = std::pair<std::optional<Summary>, Variables>;
  Rest rest;
  if (stored.size() >= kHeadBytes) {
    const std::size_t size = std::min(std::to_integer<std::size_t>(stored[0]), kHeadBytes - 1);
    const Head head = Must(Decode<Head>(stored.subspan(1, size)));
    rest = stored.size() == kHeadBytes ? Rest(head.all, {})
                                       : Must(Decode<Rest>(stored.subspan(kHeadBytes)));
    if (std::exchange(digest_, head.checked) != head.checked) checked_.clear();
  }
  auto& [forgotten, streams] = rest;
  if (forgotten_ && forgotten_->first >= next) forgotten_.reset();
  if (forgotten && forgotten->first < next) Include(forgotten_, *forgotten);
  if (ForgetFrom(streams, next) >= ForgetFrom(rounded_, next)) rounded_ = std::move(streams);
  has_changed_ = !std::ranges::equal(NoteWith(rounded_), stored);
}

Bytes LateMarks::Whole() const {
  return Encode(Known{rounded_, forgotten_, digest_, checked_, has_changed_});
}

void LateMarks::Adopt(ByteView whole) {
  auto [rounded, forgotten, digest, checked, has_changed] = Must(Decode<Known>(whole));
  rounded_ = std::move(rounded);
  forgotten_ = forgotten;
  digest_ = digest;
  checked_ = std::move(checked);
  has_changed_ = has_changed;
}

std::optional<Bytes> LateMarks::TakeChange() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  if (Bytes note = NoteWith(rounded_); note.size() <= core::Mark::kMaxPartingBytes) return note;
  for (Rounded& rounded : std::views::values(rounded_)) {
    while (MergeOldestAlike(rounded.periods)) {
    }
  }
  if (Bytes note = NoteWith(rounded_); note.size() <= core::Mark::kMaxPartingBytes) return note;
  Bytes note = NoteWith(InCrowds());
  if (note.size() > core::Mark::kMaxPartingBytes) note.resize(kHeadBytes);
  return note;
}

LateMarks::Variables LateMarks::InCrowds() const {
  std::set<std::uint32_t> singled_out;
  for (const auto& [name, rounded] : rounded_) {
    if (rounded.members.empty()) singled_out.insert(HashOfName(name));
  }
  std::map<Bytes, Rounded> by_rounding;
  for (const auto& [name, rounded] : rounded_) {
    std::set<std::uint32_t> members = rounded.members;
    std::erase_if(members, [&](std::uint32_t hash) { return singled_out.contains(hash); });
    if (rounded.members.empty()) members.insert(HashOfName(name));
    if (members.empty()) continue;
    for (Period period : rounded.periods) {
      // The marks that it has gained since were checked then.
      period.rounding.marks = rounded.periods.back().rounding.marks;
      Rounded& crowd = by_rounding[Encode(std::pair(rounded.type, period.rounding))];
      if (crowd.members.empty()) crowd = {rounded.type, {period}};
      crowd.members.insert(members.begin(), members.end());
      Period& all = crowd.periods.front();
      all.first = std::min(all.first, period.first);
      for (std::size_t end = 0; end < all.range.size(); ++end) {
        all.range[end] = std::ranges::min(all.range[end], period.range[end], {}, BoundOf);
      }
    }
  }
  Variables crowds;
  for (Rounded& crowd : std::views::values(by_rounding)) {
    crowds.emplace(NameOfCrowd(crowds.size()), std::move(crowd));
  }
  return crowds;
}

void LateMarks::SingleOut(const Catalog& catalog) {
  const auto is_crowd = [](const Rounded& rounded) { return !rounded.members.empty(); };
  const auto single_out = [&](const std::string& name) {
    if (rounded_.contains(name)) return;
    Rounded own;
    for (const Rounded& crowd : std::views::values(rounded_) | std::views::take_while(is_crowd)) {
      if (!crowd.members.contains(HashOfName(name))) continue;
      own.type = crowd.type;
      own.periods.push_back(crowd.periods.front());
    }
    std::ranges::sort(own.periods, {}, &Period::first);
    if (!own.periods.empty()) rounded_[name] = std::move(own);
  };
  if (rounded_.empty() || !is_crowd(rounded_.begin()->second)) return;
  for (const Variable& variable : catalog.variables) single_out(variable.name);
  for (const Attribute& attribute : catalog.attributes) {
    for (const std::string_view mark : packing::kMarkAttributes) {
      if (!attribute.name.ends_with(mark)) continue;
      // A separator of one or two signs follows the variable's name.
      const std::string before = attribute.name.substr(0, attribute.name.size() - mark.size());
      for (const std::size_t signs : {1, 2}) single_out(before.substr(0, before.size() - signs));
    }
  }
}

bool LateMarks::MergeOldestAlike(std::vector<Period>& periods) {
  const auto alike = std::ranges::adjacent_find(periods, {}, &Period::rounding);
  if (alike == periods.end()) return false;
  std::next(alike)->first = alike->first;
  periods.erase(alike);
  return true;
}

void LateMarks::CheckAgainstForgotten(const Attribute& attribute, std::size_t kind) const {
  if (!forgotten_ || attribute.type == adios2::GetType<long double>()) return;
  const auto& range = forgotten_->ranges[kind];
  const Step first = forgotten_->first;
  const sluice::Attribute numbers{
      .name = attribute.name, .dtype = DTypeFor(attribute.type), .numbers = attribute.numbers};
  if (!range || numbers.numbers.empty()) return;
  packing::ForEachNumber(&numbers, [&](DType dtype, ByteView bytes) {
    const long double mark = packing::RealOf(dtype, bytes);
    if (!MayHaveBeenRounded(mark, *range)) return;
    Refuse(
        "steps from {} on may hold {} rounded, which attribute {} marks as missing. The marks "
        "differ from the last step's, and the stream had no room to note which variables were "
        "rounded without one. With KeepBits or Float32, define the same marks in each launch, "
        "before its first EndStep. Or restart from that step, or go on under another name",
        first, static_cast<double>(mark), Quoted(attribute.name));
  });
}

void LateMarks::CheckNewMarks(const Catalog& catalog) {
  std::map<std::uint64_t, std::pair<const Attribute*, std::size_t>> marks;
  for (const Attribute& attribute : catalog.attributes) {
    for (std::size_t kind = 0; kind < packing::kMarkAttributes.size(); ++kind) {
      if (attribute.name.ends_with(packing::kMarkAttributes[kind]))
        marks[ChecksumOf(Encode(attribute))] = {&attribute, kind};
    }
  }
  const auto keys = std::views::keys(marks);
  std::set<std::uint64_t> hashes(keys.begin(), keys.end());
  if (const std::uint64_t digest = ChecksumOf(Encode(hashes)); digest != digest_) {
    for (const auto& [hash, mark] : marks) {
      if (!checked_.contains(hash)) CheckAgainstForgotten(*mark.first, mark.second);
    }
    digest_ = digest;
    has_changed_ = has_changed_ || HasRounded();
  }
  checked_ = std::move(hashes);
}

void LateMarks::Check(const Catalog& catalog, const Settings& settings) {
  const PlainArithmetic arithmetic;
  SingleOut(catalog);
  for (const auto& [named, rounded] : rounded_) {
    if (!rounded.members.empty()) continue;
    const Variable variable{named, rounded.type, Kind::kGlobalArray, {}};
    const ArraySpec now = ArrayFor(variable, catalog, settings);
    for (const Period& period : rounded.periods) {
      const Rounding& rounding = period.rounding;
      const auto check = [&](const char* name, long double mark) {
        ArraySpec then{named, rounding.dtype, {}, FillBytes(SizeOf(rounding.dtype))};
        then.attributes = rounding.marks;
        then.keep_bits = rounding.keep_bits;
        then.convertible = rounding.convertible;
        const long double became = AsStored({mark, -mark}, variable, then).first;
        if (!(became >= BoundOf(period.range[0]) && -became >= BoundOf(period.range[1])) ||
            became == AsStored({mark, -mark}, variable, now).first) {
          return;
        }
        Refuse(
            "variable {} gets its {} only now, so steps from {} on may hold {} where {} was put. "
            "With KeepBits or Float32, define that attribute before the variable's first EndStep. "
            "Restart from that step, or go on under another name",
            Quoted(named), name, period.first, static_cast<double>(became),
            static_cast<double>(mark));
      };
      for (const char* name : packing::kMarkAttributes) {
        if (FindAttribute(rounding.marks, name) != nullptr) continue;
        packing::ForEachNumber(
            FindAttribute(now.attributes, name),
            [&](DType dtype, ByteView bytes) { check(name, packing::RealOf(dtype, bytes)); });
      }
    }
  }
  CheckNewMarks(catalog);
}

void LateMarks::Note(Step step, const Header& header, const Settings& settings) {
  const PlainArithmetic arithmetic;
  for (auto extremes = header.extremes.begin();
       const Variable& variable : header.catalog.variables) {
    const auto& [least, most] = *extremes++;
    const ArraySpec array = ArrayFor(variable, header.catalog, settings);
    if (array.keep_bits == 0 && !array.convertible) continue;
    Rounding rounding{array.dtype, array.keep_bits, array.convertible, {}};
    for (const char* name : packing::kMarkAttributes) {
      if (const auto* mark = FindAttribute(array.attributes, name)) rounding.marks.push_back(*mark);
    }
    const DType dtype = DTypeFor(variable.type);
    auto& [type, periods, members] = rounded_[variable.name];
    const bool goes_on = !periods.empty() && periods.back().rounding == rounding;
    Range range(kInfinity, kInfinity);
    if (goes_on) range = {BoundOf(periods.back().range[0]), BoundOf(periods.back().range[1])};
    Widen(range, settings.extremes
                     ? Range(packing::RealOf(dtype, least), -packing::RealOf(dtype, most))
                     : Range(-kInfinity, -kInfinity));
    const std::array coarse{BoundBelow(range.first), BoundBelow(range.second)};
    if (goes_on && coarse == periods.back().range) continue;
    type = variable.type;
    periods.push_back({step, std::move(rounding), coarse});
    has_changed_ = true;
    if (periods.size() <= kMostPeriods || MergeOldestAlike(periods)) continue;
    Include(forgotten_, SummaryOf(periods.front()));
    periods.erase(periods.begin());
  }
}

}  // namespace sluice::adios
