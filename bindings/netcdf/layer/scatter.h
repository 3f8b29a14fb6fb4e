// One rank's writes to one variable in one record, of a file that several ranks share.
#pragma once

#include <map>

#include "base/checksum.h"
#include "layer/values.h"

namespace sluice::netcdf {

// How such writes become pieces. Variables and records that are written alike share one.
struct Plan {
  std::uint64_t elements = 0;  // Without those that were overwritten.
  IndexList list{};            // None: the writes' own boxes serve.
};
using Plans = std::map<Digest, Plan>;

class Scatter {
 public:
  // Counting those that were overwritten.
  [[nodiscard]] std::uint64_t elements() const { return elements_; }

  // As Values::Write.
  [[nodiscard]] bool Write(const Variable& variable, Slab slab, Memory<const std::byte> from);
  [[nodiscard]] Result<Plan> PlanOf(const Variable& variable, Plans& known) const;
  // Writes the fill value wherever none of `runs` lies, which are several ranks' Runs.
  [[nodiscard]] Bytes Runs() const;
  void FillAround(const Variable& variable, ByteView runs);
  // Of a variable that this rank has written whole.
  [[nodiscard]] Digest DigestOfWhole(const Variable& variable) const;
  // They point into this object.
  void AddPieces(const Variable& variable, const Plan& plan, std::vector<Source>& pieces) const;
  // Keeps its memory for the next record.
  void Clear();

 private:
  struct Run {
    std::uint64_t first;
    std::uint64_t count;
  };

  [[nodiscard]] bool HasFewBoxes() const;

  // All three are in the order of the writes.
  Bytes values_;
  std::vector<Run> runs_;
  std::vector<Box> boxes_;  // Only while they are few, and stand for all the writes.
  std::uint64_t elements_ = 0;
  bool is_boxed_ = true;
};

}  // namespace sluice::netcdf
