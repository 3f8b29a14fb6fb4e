#include "harness/fields.h"

#include <algorithm>
#include <cmath>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "sluice/model.h"

namespace sluice::bench {

void Field::Require(bool holds, std::string_view otherwise) const {
  if (holds || *problem_) return;
  *problem_ = fmt::format("{}: {}", path_.empty() ? "the workload" : path_, otherwise);
}

Field Field::Member(const std::string& key) {
  std::optional<Field> member = OptionalMember(key);
  if (member) return *std::move(member);
  Require(false, fmt::format("the field '{}' is missing", key));
  static const nlohmann::json nothing;
  return {nothing, path_, *problem_};
}

std::optional<Field> Field::OptionalMember(const std::string& key) {
  Require(value_->is_object(), "must be an object, in { }");
  asked_for_.insert(key);
  const auto found = value_->find(key);
  if (found == value_->end()) return std::nullopt;
  return Field(*found, path_.empty() ? key : path_ + "." + key, *problem_);
}

void Field::RefuseOtherMembers() const {
  if (!value_->is_object()) return;
  for (const auto& member : value_->items()) {
    if (asked_for_.contains(member.key())) continue;
    Require(false, fmt::format("unknown field {}; the fields here are {}", Quoted(member.key()),
                               fmt::join(asked_for_, ", ")));
  }
}

bool Field::IsText() const { return value_->is_string(); }

std::vector<Field> Field::Items(std::size_t least, std::size_t most) const {
  std::vector<Field> items;
  if (!value_->is_array() || value_->size() < least || value_->size() > most) {
    Require(false, fmt::format("must be a list of {} to {} items, in [ ]", least, most));
    return items;
  }
  for (const nlohmann::json& item : *value_) {
    items.emplace_back(item, fmt::format("{}[{}]", path_, items.size()), *problem_);
  }
  return items;
}

std::uint64_t Field::Whole(std::uint64_t least, std::uint64_t most) const {
  std::optional<std::uint64_t> number;
  if (value_->is_number_unsigned()) {
    number = value_->get<std::uint64_t>();
  } else if (value_->is_number_float()) {  // Such as 1e6.
    constexpr double kLargestExact = 0x1p53;
    const auto real = value_->get<double>();
    if (real >= 0 && real <= kLargestExact && real == std::floor(real)) {
      number = static_cast<std::uint64_t>(real);
    }
  }
  if (number && *number >= least && *number <= most) return *number;
  Require(false, fmt::format("must be a whole number from {} to {}", least, most));
  return least;
}

double Field::Real(double least, double most) const {
  if (value_->is_number() && *value_ >= least && *value_ <= most) return value_->get<double>();
  Require(false, fmt::format("must be a number from {} to {}", least, most));
  return least;
}

bool Field::Flag() const {
  Require(value_->is_boolean(), "must be true or false");
  return value_->is_boolean() && value_->get<bool>();
}

std::string Field::Text() const {
  std::string text = IsText() ? value_->get<std::string>() : "";
  Require(!text.empty() && text.size() <= kMaxNameBytes,
          fmt::format("must be text of 1 to {} bytes, in quotes", kMaxNameBytes));
  return text;
}

std::size_t Field::OneOf(std::span<const std::string_view> choices) const {
  const std::string text = Text();
  const auto found = std::ranges::find(choices, text);
  if (found != choices.end()) return found - choices.begin();
  const std::string listed = fmt::to_string(fmt::join(choices, ", "));
  Require(false, fmt::format("{} is not one of {}", Quoted(text), Escaped(listed)));
  return 0;
}

std::uint64_t Field::Quantity(Result<std::uint64_t> (*parse)(std::string_view)) const {
  if (!IsText()) return Whole(0, UINT64_MAX);
  const Result<std::uint64_t> quantity = parse(Text());
  if (!quantity) Require(false, quantity.error().message);
  return quantity.value_or(0);
}

}  // namespace sluice::bench
