// Whether a variable that has the record axis is the same in all of a dataset's rows.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "dataset/dataset.h"

namespace sluice::dataset {

// It reads each row once, so each dataset that it is given must begin with the rows of the last.
class Constants {
 public:
  // A row that has the variable's only values. None if it has others too.
  [[nodiscard]] Result<std::optional<std::uint64_t>> OnlyRowOf(const Dataset& dataset,
                                                               const ArraySpec& variable);

 private:
  struct Seen {
    std::uint64_t rows = 0;
    std::optional<std::uint64_t> first{};  // That has it,
    Bytes values{};                        // and what it has.
    bool moves = false;
  };

  std::map<std::string, Seen> seen_;
};

}  // namespace sluice::dataset
