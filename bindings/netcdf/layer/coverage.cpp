#include "layer/coverage.h"

#include <algorithm>

namespace sluice::netcdf {
namespace {

constexpr std::size_t kMostKeptRuns = 16;

}  // namespace

std::vector<Run> United(std::vector<Run> runs) {
  std::ranges::sort(runs, {}, &Run::first);
  std::size_t kept = 0;
  for (const Run run : runs) {
    if (kept == 0 || runs[kept - 1].end() < run.first) {
      runs[kept++] = run;
    } else {
      runs[kept - 1].count = std::max(runs[kept - 1].end(), run.end()) - runs[kept - 1].first;
    }
  }
  runs.resize(kept);
  return runs;
}

Portion Portion::Of(std::span<const Run> united) {
  Portion portion;
  for (const Run run : united) portion.Add(run);
  return portion;
}

Portion Portion::OfAll(std::uint64_t elements) { return Of(std::array{Run{0, elements}}); }

void Portion::Add(Run run) {
  if (elements == 0 || !runs.empty()) runs.push_back(run);
  if (runs.size() > kMostKeptRuns) runs.clear();
  elements += run.count;
  hash += HashOf(run.end()) - HashOf(run.first);  // Where two runs meet, their terms cancel.
}

bool Portion::Covers(const Portion& other) const {
  if (other.elements == 0 || (other.hash == 0 && elements > 0)) return true;
  if (elements == other.elements && hash == other.hash) return true;
  return !other.runs.empty() && std::ranges::all_of(other.runs, [&](Run inner) {
    return std::ranges::any_of(
        runs, [&](Run outer) { return outer.first <= inner.first && inner.end() <= outer.end(); });
  });
}

bool Portion::IsAllOf(std::uint64_t all) const {
  return elements == all && hash == OfAll(all).hash;
}

const Portion* Coverage::PartOf(std::size_t id) const {
  static const auto& none = *new Portion;  // A program may close its files as it exits.
  if (id >= variables) return &none;
  const auto found = parts.find(id);
  return found != parts.end() ? &found->second : nullptr;
}

bool Coverage::Has(std::size_t id) const {
  const Portion* const part = PartOf(id);
  return part == nullptr || part->elements > 0;
}

bool Coverage::Covers(const Coverage& other, std::size_t id) const {
  const Portion* const own = PartOf(id);
  const Portion* const others = other.PartOf(id);
  return own == nullptr || (others != nullptr && own->Covers(*others));
}

std::optional<std::size_t> Coverage::LackOf(const Coverage& other) const {
  if (other.pattern != Digest() && other.pattern == pattern) return std::nullopt;
  for (const auto& [id, part] : parts) {
    if (!Covers(other, id)) return id;
  }
  return std::nullopt;
}

Coverage Coverage::Common(const Coverage& other) const {
  Coverage common{std::min(variables, other.variables)};
  for (std::size_t id = 0; id < common.variables; ++id) {
    if (const bool covers = Covers(other, id); !covers && !other.Covers(*this, id)) {
      common.parts[id] = {.elements = 1};
    } else if (const Portion* const less = covers ? other.PartOf(id) : PartOf(id)) {
      common.parts[id] = *less;
    }
  }
  return common;
}

}  // namespace sluice::netcdf
