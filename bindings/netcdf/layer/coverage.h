// Which elements of a record a program has written.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/checksum.h"

namespace sluice::netcdf {

// Neighbouring elements of a variable, in C order.
struct Run {
  std::uint64_t first = 0;
  std::uint64_t count = 0;

  [[nodiscard]] std::uint64_t end() const { return first + count; }
  bool operator==(const Run&) const = default;
};

// The same elements, in order, and in as few runs as can be.
[[nodiscard]] std::vector<Run> United(std::vector<Run> runs);

// A run that is repeated at even distances, and that again, as the rows and levels of a box are.
struct Lattice {
  Run run;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> repeats{};  // Distances and times.
  bool operator==(const Lattice&) const = default;
};

// A set of one variable's elements. The counts and hashes of disjoint sets add up to those of their
// union, so they do not depend on who wrote which element, or in how many calls.
struct Portion {
  // They must be united.
  [[nodiscard]] static Portion Of(std::span<const Run> united);
  [[nodiscard]] static Portion OfAll(std::uint64_t elements);

  // False if that cannot be proved.
  [[nodiscard]] bool Covers(const Portion& other) const;
  [[nodiscard]] bool IsAllOf(std::uint64_t all) const;
  bool operator==(const Portion&) const = default;

  std::uint64_t elements = 0;
  std::uint64_t hash = 0;           // With elements, 0 stands for any set that is not empty.
  std::vector<Lattice> lattices{};  // The elements themselves, if a few of these hold them.
};

struct Coverage {
  // None if it is whole. A variable that was not defined yet has no elements.
  [[nodiscard]] const Portion* PartOf(std::size_t id) const;
  [[nodiscard]] bool Has(std::size_t id) const;
  [[nodiscard]] bool Covers(const Coverage& other, std::size_t id) const;
  // The first variable of which it is not proved to have all that `other` has.
  [[nodiscard]] std::optional<std::size_t> LackOf(const Coverage& other) const;
  // What both have.
  [[nodiscard]] Coverage Common(const Coverage& other) const;
  bool operator==(const Coverage&) const = default;

  std::uint64_t variables = 0;
  std::map<std::uint64_t, Portion> parts{};  // By variable. Those that are not here are whole.
  // All that 0.6.0 noted of a record that was not whole: a digest of each Values::Pattern.
  Digest pattern{};
};

// What a record's note keeps.
struct NotedCoverage {
  Coverage own;
  Coverage usual;  // What it has in common with all earlier records.
};

}  // namespace sluice::netcdf
