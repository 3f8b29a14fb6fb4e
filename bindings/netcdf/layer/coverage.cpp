#include "layer/coverage.h"

#include <algorithm>

namespace sluice::netcdf {
namespace {

constexpr std::size_t kMostLattices = 16;
constexpr std::size_t kMostLatticesAtFirst = 4096;

// Adds one that lies behind all others, as a repeat of the last if it is that.
void Fold(Lattice next, std::size_t depth, std::vector<Lattice>& all) {
  Lattice* const last = all.empty() ? nullptr : &all.back();
  if (last != nullptr && last->run.count == next.run.count &&
      std::ranges::equal(std::span(last->repeats).first(depth), next.repeats)) {
    auto& [distance, times] = last->repeats.back();
    if (times == 1) distance = next.run.first - last->run.first;
    if (last->run.first + distance * times == next.run.first) {
      ++times;
      return;
    }
  }
  next.repeats.emplace_back(0, 1);
  all.push_back(std::move(next));
}

// Empty if they are too many.
std::vector<Lattice> LatticesOf(std::span<const Run> united) {
  std::vector<Lattice> all;
  for (const Run run : united) {
    Fold({run}, 0, all);
    if (all.size() > kMostLatticesAtFirst) return {};
  }
  for (std::size_t depth = 1; all.size() > 1; ++depth) {
    std::vector<Lattice> folded;
    for (const Lattice& each : all) Fold(each, depth, folded);
    if (folded.size() == all.size()) break;
    all = std::move(folded);
  }
  if (all.size() > kMostLattices) all.clear();
  return all;
}

std::vector<Run> RunsOf(const std::vector<Lattice>& lattices) {
  std::vector<Run> runs;
  for (const auto& [run, repeats] : lattices) {
    const std::size_t begin = runs.size();
    runs.push_back(run);
    for (const auto& [distance, times] : repeats) {
      const std::size_t size = runs.size() - begin;
      for (std::size_t i = 0; i < size * (times - 1); ++i)
        runs.push_back({runs[begin + i].first + distance, run.count});
    }
  }
  return runs;
}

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
  Portion portion{.lattices = LatticesOf(united)};
  for (const Run run : united) {
    portion.elements += run.count;
    portion.hash += HashOf(run.end()) - HashOf(run.first);  // Where runs meet, their terms cancel.
  }
  return portion;
}

Portion Portion::OfAll(std::uint64_t elements) { return Of(std::array{Run{0, elements}}); }

bool Portion::Covers(const Portion& other) const {
  if (other.elements == 0 || (other.hash == 0 && elements > 0)) return true;
  if (elements == other.elements && hash == other.hash) return true;
  if (elements <= other.elements || lattices.empty() || other.lattices.empty()) return false;
  const std::vector<Run> own = RunsOf(lattices);
  return std::ranges::all_of(RunsOf(other.lattices), [&](Run inner) {
    const auto outer = std::ranges::lower_bound(own, inner.end(), {}, &Run::end);
    return outer != own.end() && outer->first <= inner.first;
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
