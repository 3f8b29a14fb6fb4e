#include "packing/section_plan.h"

#include <algorithm>
#include <bit>
#include <limits>

#include <boost/container/static_vector.hpp>

#include "packing/float_bits.h"

namespace sluice::packing {
namespace {

// Finds the values that are better left out than predicted.
class FillFinder {
 public:
  FillFinder(Section& section, SectionHead& head) : section_(section), found_(head.fills) {}

  // Returns what is known of the others.
  Survey Run() {
    section_.wet.SetAll(section_.count);
    AddRepeated();
    const Survey survey = section_.kernels->survey(section_.values());
    const std::size_t before = found_;
    if (section_.kind != NumberKind::kInteger) AddRare(survey);
    return found_ == before ? survey : section_.kernels->survey(section_.values());
  }

 private:
  static constexpr std::size_t kSamples = 128;

  void AddRepeated() {
    constexpr std::size_t kMostCandidates = 8;
    struct Candidate {
      std::uint64_t value = 0;
      std::size_t votes = 0;
    };
    boost::container::static_vector<Candidate, kMostCandidates> candidates;
    for (std::size_t sample = 0; sample < kSamples && section_.count > 1; ++sample) {
      const std::size_t at = SamplePlace(sample, kSamples, section_.count - 1);
      const std::uint64_t value = section_.ValueAt(at);
      if (value != section_.ValueAt(at + 1)) continue;
      if (const auto known = std::ranges::find(candidates, value, &Candidate::value);
          known != candidates.end()) {
        ++known->votes;
      } else if (candidates.size() < kMostCandidates) {
        candidates.push_back({value, 1});
      } else {
        *std::ranges::min_element(candidates, {}, &Candidate::votes) = {value, 1};
      }
    }
    for (int refused = 0; refused < 2 && !candidates.empty();) {
      const auto best = std::ranges::max_element(candidates, {}, &Candidate::votes);
      const bool is_zero = section_.kind != NumberKind::kInteger && best->value << 1U == 0;
      if (Match(best->value) && (is_zero || StandsApart())) {
        Accept();
      } else {
        ++refused;
      }
      candidates.erase(best);
    }
  }

  // A few zeros, or a few marks such as 1e20, would stretch the range of exponents for all.
  void AddRare(const Survey& survey) {
    if (survey.least == 0) {
      if (Match(0)) Accept();
      if (Match(Float64::kSign)) Accept();
    }
    const auto size_at = [&](std::size_t at) {
      return section_.wet.Has(at) ? section_.halves[at] & ~Float32::kSign : 0;
    };
    constexpr std::uint32_t kFarExponents = 12;
    const std::uint32_t far = kFarExponents << (section_.mantissa_bits() - 32);
    for (std::size_t sample = 0; sample < kSamples; ++sample) {
      if (size_at(SamplePlace(sample, kSamples, section_.count)) + far > survey.most) return;
    }
    std::size_t at = 0;
    while (size_at(at) != survey.most) ++at;
    if (Match(section_.ValueAt(at))) Accept();
  }

  // Whether there can be another fill, and any wet value is this one.
  bool Match(std::uint64_t value) {
    if (found_ == kMaxFills) return false;
    Section::Fill& fill = section_.fills[found_];
    fill.value = value;
    fill.places.SetAll(section_.count);
    section_.kernels->match(section_.values(), value, fill.places.groups());
    return std::ranges::any_of(std::span(fill.places.groups(), section_.values().groups),
                               std::identity());
  }

  void Accept() { section_.wet.Remove(section_.fills[found_++].places, section_.count); }

  // Whether the values jump where the runs of the last match end. A plateau of a rounded field
  // ends in small steps, and prediction serves it better.
  [[nodiscard]] bool StandsApart() const {
    constexpr int kEnoughEdges = 16;
    constexpr int kJumpBits = 6;
    const auto& [value, places] = section_.fills[found_];
    int edges = 0;
    int widths = 0;
    std::uint64_t any = 0;
    for (std::size_t word = 0; word < DivideUp(section_.count, 64) && edges < kEnoughEdges;
         ++word) {
      const std::uint64_t own = places.Word(word);
      const std::uint64_t beside = (own << 1U | own >> 1U) & ~own & section_.wet.Word(word);
      if (beside == 0) continue;
      const std::uint64_t jump = section_.ValueAt(64 * word + std::countr_zero(beside)) - value;
      widths += static_cast<int>(std::bit_width(std::min(jump, -jump)));
      any |= jump;
      ++edges;
    }
    return widths >= edges * (std::countr_zero(any) + kJumpBits);
  }

  Section& section_;
  std::uint16_t& found_;
};

// Chooses the form of the heads and the differences to take, by what they cost in a sample.
class PredictorChooser {
 public:
  PredictorChooser(Section& section, std::size_t row, std::size_t level)
      : section_(section), level_(level) {
    const Values values = section.values();
    const std::span wet(values.wet, values.groups);
    const auto next_wet = [&](std::size_t group) {
      return std::ranges::find_if(wet.subspan(group), std::identity()) - wet.begin();
    };
    const std::size_t first_wet = next_wet(0);
    first_value_ = section.ValueAt(first_wet * kGroup + std::countr_zero(wet[first_wet]));

    const std::size_t reach = level + (kRowOrders - 1) * row + kColumnOrders - 1;
    const std::size_t first = std::min(DivideUp(reach, kGroup), wet.size());
    for (std::size_t sample = 0, group = 0; sample < kSamples; ++sample, ++group) {
      group = next_wet(std::max(group, first + SamplePlace(sample, kSamples, wet.size() - first)));
      if (group == wet.size()) break;
      groups_.push_back(group);
    }
  }

  SectionHead Choose(SectionHead head, bool may_align) {
    Costs costs = Try(head);
    if (may_align) {
      head.aligned = 1;
      const Costs aligned = Try(head);
      if (best_.aligned != 0) costs = aligned;
    }
    if (level_ > 0) {
      head = best_;
      head.level = level_;
      Try(head, costs);
    }
    return best_;
  }

 private:
  static constexpr std::size_t kSamples = 16;

  // The first level has none before it, so it costs what it would have `within_level`.
  Costs Try(SectionHead head, const Costs& within_level = {}) {
    head.origin = 0;
    head.origin = section_.kernels->head_of(section_.SplitFor(head), first_value_);
    const Costs costs =
        section_.kernels->estimate(section_.values(), section_.SplitFor(head),
                                   {groups_.data(), groups_.size(), head.row, head.level});
    const std::uint8_t row_orders = head.row > 0 ? kRowOrders : 1;
    for (head.row_order = 0; head.row_order < row_orders; ++head.row_order) {
      for (head.column_order = 0; head.column_order < kColumnOrders; ++head.column_order) {
        const std::uint64_t cost =
            costs.of[head.row_order][head.column_order] * (section_.count - head.level) +
            within_level.of[head.row_order][head.column_order] * std::uint64_t{head.level};
        if (cost >= least_cost_) continue;
        least_cost_ = cost;
        best_ = head;
      }
    }
    return costs;
  }

  Section& section_;
  std::size_t level_;
  std::uint64_t first_value_ = 0;
  boost::container::static_vector<std::uint16_t, kSamples> groups_;
  SectionHead best_;
  std::uint64_t least_cost_ = std::numeric_limits<std::uint64_t>::max();
};

}  // namespace

SectionHead PlanSection(Section& section, std::uint64_t row, std::uint64_t rows) {
  if (row == 1) row = std::exchange(rows, 0);
  SectionHead head;
  head.row = row > 1 && row <= section.count * 2 / 5 ? row : 0;
  const Survey survey = FillFinder(section, head).Run();
  const std::uint64_t any = std::uint64_t{survey.any_high} << 32U | survey.any_low;
  head.zeros = std::min<unsigned>(std::countr_zero(any), section.mantissa_bits());
  if (survey.least > survey.most) return head;  // None is wet.

  if (section.kind != NumberKind::kInteger) {
    head.least_exponent = survey.least >> (section.mantissa_bits() - 32);
    head.most_exponent = survey.most >> (section.mantissa_bits() - 32);
  }
  const bool has_levels = rows > 1 && rows <= kMaxLag && (rows + 2) * head.row <= section.count / 2;
  return PredictorChooser(section, head.row, has_levels ? rows * head.row : 0)
      .Choose(head, head.least_exponent < head.most_exponent);
}

}  // namespace sluice::packing
