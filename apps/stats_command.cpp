// stats.

#include <algorithm>
#include <cmath>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "connection.h"
#include "observed_step.h"
#include "picking.h"

namespace sluice::cli {
namespace {

// With the fewest digits that give back the array's own value.
std::string ExtremeText(DType dtype, double real, std::int64_t integer) {
  if (std::isnan(real)) return "nan";
  if (dtype == DType::kUint64) return fmt::to_string(static_cast<std::uint64_t>(integer));
  if (IsInteger(dtype)) return fmt::to_string(integer);
  return dtype == DType::kFloat64 ? fmt::to_string(real) : fmt::to_string(static_cast<float>(real));
}

// JSON has no number for NaN or infinity.
nlohmann::ordered_json JsonNumber(const std::string& text) {
  if (text == "nan") return nullptr;
  return text.ends_with("inf") ? nlohmann::ordered_json(text) : nlohmann::ordered_json::parse(text);
}

class Stats {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    app.add_option("STEP", step_, "The step's number, or `latest`")
        ->required()
        ->transform(StepOrLatest());
    app.add_option("--array", names_, "May be repeated [default: all that are not complex]")
        ->allow_extra_args(false);
    app.add_option("--select", slices_, "A box of each array, as in NumPy: 0,100:200");
    app.add_flag("--json", json_, "Print one line of JSON");
    connection_.Define(app);
  }

  Status Run() { return Observe(connection_, stream_, step_, std::bind_front(&Stats::Show, this)); }

 private:
  [[nodiscard]] Result<std::vector<const ArraySpec*>> ArraysOf(const OpenStep& step) const {
    std::vector<const ArraySpec*> arrays;
    for (const std::string& name : names_) {
      const Result<const ArraySpec*> array = FindArray(stream_, step, name);
      if (!array) return Fail(array.error());
      arrays.push_back(*array);
    }
    for (const ArraySpec& array : step.declaration().arrays) {
      if (names_.empty() && !IsComplex(array.dtype) && array.dtype != DType::kText)
        arrays.push_back(&array);
    }
    return arrays;
  }

  [[nodiscard]] Status Show(const OpenStep& step) const {
    const auto arrays = ArraysOf(step);
    if (!arrays) return Fail(arrays.error());
    std::vector<Region> regions;
    for (const ArraySpec* array : *arrays) {
      const Result<Picked> picked = Pick(*array, slices_);
      if (!picked) return Fail(picked.error());
      if (std::ranges::any_of(picked->every, [](std::uint64_t every) { return every > 1; })) {
        return Fail(Code::kInvalidArgument, "statistics are of a box, so --select takes no step");
      }
      regions.push_back({array->name, picked->box});
    }
    return step.GetStatistics(regions, connection_.Patience()).map([&](const auto& found) {
      Print(step.step(), *arrays, found);
    });
  }

  void Print(Step step, std::span<const ArraySpec* const> arrays,
             std::span<const Statistics> found) const {
    constexpr std::string_view kRow = "{:<20} {:>12} {:>22} {:>22} {:>22}\n";
    std::string table = fmt::format(kRow, "ARRAY", "COUNT", "MIN", "MAX", "MEAN");
    auto rows = nlohmann::ordered_json::array();
    for (std::size_t at = 0; const Statistics& each : found) {
      const ArraySpec& array = *arrays[at++];
      const std::string least = ExtremeText(array.dtype, each.minimum, each.integer_minimum);
      const std::string most = ExtremeText(array.dtype, each.maximum, each.integer_maximum);
      const std::string mean = ExtremeText(DType::kFloat64, each.mean, 0);
      table += fmt::format(kRow, Escaped(array.name), each.count, least, most, mean);
      rows.push_back({{"name", array.name},
                      {"count", each.count},
                      {"min", JsonNumber(least)},
                      {"max", JsonNumber(most)},
                      {"mean", JsonNumber(mean)}});
    }
    const nlohmann::ordered_json all{{"step", step}, {"arrays", rows}};
    constexpr auto kMendsText = nlohmann::ordered_json::error_handler_t::replace;
    fmt::print("{}", json_ ? all.dump(-1, ' ', false, kMendsText) + "\n" : table);
  }

  Connection connection_;
  std::string stream_;
  Step step_ = 0;
  std::vector<std::string> names_;
  std::string slices_;
  bool json_ = false;
};

}  // namespace

void AddStatsCommand(const CommandGroup& group) {
  group.Add<Stats>("stats", "Print the minimum, maximum and mean of a step's arrays");
}

}  // namespace sluice::cli
