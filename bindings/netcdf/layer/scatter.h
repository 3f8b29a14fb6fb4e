// One rank's writes to one variable in one record, of a file that several ranks share.
#pragma once

#include <cstdlib>
#include <map>
#include <memory>

#include "base/checksum.h"
#include "layer/coverage.h"
#include "layer/values.h"

namespace sluice::netcdf {

// Names the writes of one request, which count only once that is completed. 0: they count at once.
using Ticket = std::uint64_t;

// How such writes become pieces. Variables and records that are written alike share one.
struct Plan {
  struct Part {
    Box box;
    std::uint64_t offset;  // In elements, into the values.
  };

  Portion portion{};
  std::vector<Part> parts{};
  IndexList list{};  // Instead of the parts, where those would be small.
};

struct Plans {
  std::size_t most_parts = 0;  // For one variable, since a put has only so many pieces.
  std::map<Digest, std::shared_ptr<const Plan>> known{};
};

// Besides the values, its memory grows with the number of writes, and not with their size.
class Scatter {
 public:
  // Of the writes that count, with those that were overwritten.
  [[nodiscard]] std::uint64_t elements() const { return elements_; }

  // As Values::Write.
  [[nodiscard]] bool Write(const Variable& variable, Slab slab, Memory<const std::byte> from,
                           Ticket ticket);
  void Complete(Ticket ticket);
  // United.
  [[nodiscard]] std::vector<Run> Runs(const Variable& variable) const;
  [[nodiscard]] Result<std::shared_ptr<const Plan>> PlanOf(const Variable& variable,
                                                           Plans& plans) const;
  void WriteFill(const Variable& variable, Run run);
  // Of a variable that this rank has written whole.
  [[nodiscard]] Digest DigestOfWhole(const Variable& variable) const;
  // They point into this object.
  void AddPieces(const Variable& variable, const Plan& plan, std::vector<Source>& pieces) const;
  // Forgets the writes that count.
  void Withdraw();
  // Keeps its memory for the next record.
  void Clear();

 private:
  struct Entry {
    std::uint64_t first;
    std::uint64_t offset;
    std::uint64_t is_run : 1;
    std::uint64_t size : 63;  // A run's elements, or the place of its slab in `forms_`.
  };
  struct Posted {
    std::vector<Entry> entries;
    std::uint64_t elements = 0;
  };
  struct Free {
    void operator()(std::byte* bytes) const { std::free(bytes); }  // NOLINT(*-no-malloc)
  };

  // Gives room for so many elements, behind all others.
  [[nodiscard]] std::byte* Grow(const Variable& variable, std::uint64_t elements);
  [[nodiscard]] std::uint64_t FormOf(Slab slab);
  // Calls visit(run, offset), in the order in which they were written.
  template <class Visit>
  void ForEachRunOf(const Variable& variable, const Entry& entry, Visit visit) const;

  std::unique_ptr<std::byte[], Free> values_;  // NOLINT(*-avoid-c-arrays): it grows in place.
  std::uint64_t capacity_bytes_ = 0;
  std::uint64_t stored_ = 0;    // Elements in `values_`, whether they count or not.
  std::vector<Entry> entries_;  // In the order in which they came to count.
  std::uint64_t elements_ = 0;
  std::vector<std::size_t> forms_;  // Each is a slab's counts, and then its strides.
  std::map<Ticket, Posted> posted_;
};

}  // namespace sluice::netcdf
