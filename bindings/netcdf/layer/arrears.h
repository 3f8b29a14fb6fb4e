// What a program has written to a file, and no step holds: the open records of a sync, and those
// that a restart has discarded. A later launch must write them again, or they would become fill.
#pragma once

#include <string>
#include <vector>

#include "layer/coverage.h"

namespace sluice::netcdf {

struct Arrears {
  // Stands for the variables without records, in a file that is one step.
  static constexpr std::uint64_t kFixed = UINT64_MAX - 1;

  struct Debt {
    std::uint64_t first = 0;  // Records.
    std::uint64_t end = 0;
    Coverage coverage;
    bool was_discarded = false;  // The program itself has gone back to before it.
    bool operator==(const Debt&) const = default;
  };

  void Add(std::uint64_t record, Coverage coverage);
  [[nodiscard]] std::vector<const Coverage*> Of(std::uint64_t record) const;
  [[nodiscard]] bool HasAny(std::uint64_t first, std::uint64_t end) const;
  // Steps hold the records before that one.
  void DropBefore(std::uint64_t record);
  // That record has been written again so far.
  void Pay(std::uint64_t record, const Coverage& coverage);
  bool operator==(const Arrears&) const = default;

  std::vector<Debt> debts{};
  // The first record that was written again and synced, while its step still has the old values.
  std::optional<std::uint64_t> outdated{};
  // The rewinds by hand since the last leg began, as of these debts. A further one lifts them. None
  // if the file had no stream yet.
  std::optional<std::uint64_t> rewinds{};
  // The process that has closed it in good order, with a short last record.
  std::string closed_on{};
  std::int64_t closed_by = 0;
  bool is_blank = false;   // It is closed, and no record has ever been written to it.
  bool is_hollow = false;  // It is one step, and its skeleton has not even the fill values.
};

}  // namespace sluice::netcdf
