// A dataset as a netCDF file, for a stream or an archive that is opened by its name.
#pragma once

#include "dataset/netcdf_layout.h"
#include "layer/reading.h"
#include "layer/values.h"
#include "settings/views.h"

namespace sluice::netcdf {

class View {
 public:
  explicit View(OpenedView opened);

  [[nodiscard]] const dataset::Dataset& dataset() const { return reading_.dataset(); }
  // The unlimited one. Empty if there is none.
  [[nodiscard]] const std::string& axis() const { return layout_.axis; }
  [[nodiscard]] std::uint64_t Records() const;  // Its length.
  // In the order of their ids.
  [[nodiscard]] std::vector<ArraySpec> Variables() const;
  [[nodiscard]] const std::vector<Attribute>& Attributes() const { return layout_.attributes; }

  // As File::Read.
  [[nodiscard]] Result<bool> Read(std::size_t id, Slab slab, Memory<std::byte> to);

 private:
  Reading reading_;
  Receipt receipt_;
  dataset::NetcdfLayout layout_;
  Bytes scratch_;
};

}  // namespace sluice::netcdf
