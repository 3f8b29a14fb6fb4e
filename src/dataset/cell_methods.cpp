#include "dataset/cell_methods.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <vector>

namespace sluice::dataset {
namespace {

// As in "area: time: mean where sea (interval: 1 hour)".
struct CellEntry {
  std::vector<std::string> axes{};  // With their colons.
  std::vector<std::string> words{};
};

std::vector<CellEntry> CellEntriesOf(const std::string& methods) {
  std::vector<CellEntry> entries(1);
  std::istringstream text(methods);
  std::ptrdiff_t depth = 0;
  for (std::string word; text >> word;) {
    depth += std::ranges::count(word, '(');
    const bool is_axis = depth <= 0 && word.ends_with(':');
    depth -= std::ranges::count(word, ')');
    if (is_axis && !entries.back().words.empty()) entries.emplace_back();
    (is_axis ? entries.back().axes : entries.back().words).push_back(std::move(word));
  }
  return entries;
}

}  // namespace

std::string WithCellMethod(const std::string& methods, const std::string& axis,
                           std::string_view method) {
  std::vector<std::string> words;
  std::string before;  // What was done along the axis.
  for (CellEntry& entry : CellEntriesOf(methods)) {
    // The standard name may stand for the axis.
    const auto is_its = [&](const std::string& name) {
      return name == axis + ":" || (name == "time:" && axis != "step");
    };
    if (!entry.words.empty() && std::erase_if(entry.axes, is_its) > 0) {
      // A mean of means is a mean, and so on.
      if (entry.words.front() == method) return methods;
      before = entry.words.front();
      if (entry.axes.empty()) continue;
    }
    words.insert(words.end(), entry.axes.begin(), entry.axes.end());
    words.insert(words.end(), entry.words.begin(), entry.words.end());
  }
  if (!method.empty()) words.push_back(fmt::format("{}: {}", axis, method));
  if (!method.empty() && !before.empty() && before != "point")
    words.push_back(fmt::format("(of the {} in each step)", before));
  return fmt::to_string(fmt::join(words, " "));
}

}  // namespace sluice::dataset
