// Which variables of a parallel netCDF file all ranks write together. netCDF has no call that
// tells, so this follows its rules.
#pragma once

#include <set>

#include "format/real_file.h"

namespace sluice::netcdf {

class Collectives {
 public:
  explicit Collectives(const RealFile& real) : real_(real) {}

  [[nodiscard]] bool Has(int variable) const { return has_all_ || variables_.contains(variable); }

  // After nc_var_par_access. Gives whether that was collective, and ended an independent mode.
  bool NoteChoice(int variable, int access) {
    constexpr int kCollective = 1;  // Only a parallel build's headers name it.
    const bool is_collective = access == kCollective;
    // A classic file goes through PnetCDF, which has one mode for all variables.
    if (real_.calls().model == NC_FORMATX_PNETCDF)
      return !std::exchange(has_all_, is_collective) && is_collective;
    variables_.erase(variable);
    if (is_collective) variables_.insert(variable);
    return false;
  }

  // To give a variable a filter makes it collective. To open a file that has one does not.
  void NoteFilters(int variable) {
    std::size_t filters = 0;
    real_.calls().inq_var_filter_ids(real_.id(), variable, &filters, nullptr);
    if (filters > 0) variables_.insert(variable);
  }

 private:
  const RealFile& real_;
  bool has_all_ = false;
  std::set<int> variables_;
};

}  // namespace sluice::netcdf
