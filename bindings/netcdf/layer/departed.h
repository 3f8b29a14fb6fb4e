// The records that a file's writer has sent, for a program that reads the file later.
#pragma once

#include <set>

#include "layer/outlet.h"
#include "layer/reading.h"
#include "layer/values.h"

namespace sluice::netcdf {

// They come from the cluster, or from an archive that has every step unreduced.
class Departed {
 public:
  // The sources' steps are those of one file, as `outlet` knew them when that was opened.
  [[nodiscard]] static Result<Departed> Of(const Outlet& outlet, dataset::Sources sources);

  // An archive keeps times and their bounds in its first leg's units, which a file may not have.
  [[nodiscard]] Status CheckUnits(const Header& header, const Variable& variable);
  // As File::Read. `slab` is of one record, and is read from `count` steps, `every` apart.
  [[nodiscard]] Result<bool> Read(const Variable& variable, Step first, std::size_t count,
                                  std::size_t every, Slab slab, Memory<std::byte> to);

 private:
  Departed(dataset::Dataset dataset, std::string stream, std::string why_gone)
      : reading_(std::move(dataset)), stream_(std::move(stream)), why_gone_(std::move(why_gone)) {}

  Reading reading_;
  std::string stream_;
  std::string why_gone_;
  std::map<Step, std::size_t> rows_;
  std::set<std::string> checked_;  // Variables whose units are the file's.
  Bytes scratch_;
};

}  // namespace sluice::netcdf
