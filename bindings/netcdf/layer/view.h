// A dataset as a netCDF file, for a stream or an archive that is opened by its name.
#pragma once

#include "dataset/netcdf_form.h"
#include "layer/reading.h"
#include "layer/values.h"
#include "settings/views.h"

namespace sluice::netcdf {

class View {
 public:
  explicit View(OpenedView opened);

  [[nodiscard]] const dataset::Dataset& dataset() const { return reading_.dataset(); }
  // In the order of their ids.
  [[nodiscard]] std::vector<ArraySpec> Variables() const;
  [[nodiscard]] std::vector<Attribute> Attributes() const;

  // As File::Read.
  [[nodiscard]] Result<bool> Read(std::size_t id, Slab slab, Memory<std::byte> to);

 private:
  struct Shown {
    const ArraySpec* variable;
    dataset::NetcdfForm form;
  };

  Reading reading_;
  Receipt receipt_;
  std::vector<Shown> shown_;
  Bytes scratch_;
};

}  // namespace sluice::netcdf
