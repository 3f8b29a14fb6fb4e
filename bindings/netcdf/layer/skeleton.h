// The real library's file. It answers for definitions, and keeps the fixed values.
#pragma once

#include "layer/header.h"

namespace sluice::netcdf {

// If several ranks share it, they all call Load and Sync, and none calls Store.
class Skeleton {
 public:
  [[nodiscard]] virtual Result<Header> Describe() = 0;
  [[nodiscard]] virtual Status Load(std::size_t id, const Variable& variable, const Box& box,
                                    ByteSpan to) = 0;
  [[nodiscard]] virtual Status Store(std::size_t id, const Variable& variable, ByteView all) = 0;
  [[nodiscard]] virtual Status Sync() = 0;

 protected:
  ~Skeleton() = default;
};

}  // namespace sluice::netcdf
