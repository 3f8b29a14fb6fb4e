// Tools read record after record, and each in many small calls. So what a program has used of one
// row is fetched of the next in one request, while the program computes.
#pragma once

#include <future>
#include <map>

#include "dataset/dataset.h"
#include "layer/slab.h"
#include "layer/trust.h"

namespace sluice::netcdf {

class RowsAhead {
 public:
  // Notes a read of one row, and gives that variable's values in it. None if they are not here.
  [[nodiscard]] ByteView Find(const dataset::Dataset& dataset, const ArraySpec& variable,
                              Slab slab);

 private:
  struct Use {
    std::uint64_t elements = 0;
    std::uint64_t calls = 0;
  };
  struct Row {
    void Plan(std::uint64_t place, const std::vector<const ArraySpec*>& variables);
    [[nodiscard]] Status Fetch(const dataset::Dataset& dataset);

    std::uint64_t number = 0;
    std::map<const ArraySpec*, ByteSpan> values;
    std::vector<Target> pieces;
    std::shared_ptr<std::byte> memory;
    std::uint64_t room = 0;
    Trust trust;
  };

  void MoveTo(const dataset::Dataset& dataset, std::uint64_t row, const ArraySpec& first);
  [[nodiscard]] std::vector<const ArraySpec*> TakeWanted();

  std::map<const ArraySpec*, Use> uses_;  // Of the current row.
  Row current_;
  std::unique_ptr<Row> next_ = std::make_unique<Row>();
  std::future<Status> fetch_;  // Of `next_`, which so outlives it.
};

}  // namespace sluice::netcdf
