// The real library's file. It answers for definitions, and keeps the fixed values.
#pragma once

#include "layer/header.h"

namespace sluice::netcdf {

// If several ranks share it, they all call Load, Store and Sync.
class Skeleton {
 public:
  [[nodiscard]] virtual Result<Header> Describe() = 0;
  [[nodiscard]] virtual Status Load(std::size_t id, const Variable& variable, const Box& box,
                                    ByteSpan to) = 0;
  [[nodiscard]] virtual Status Store(std::size_t id, const Variable& variable, const Box& box,
                                     ByteView from) = 0;
  [[nodiscard]] virtual Status Sync() = 0;
  // Whether a program can change an attribute without a call that the layer sees.
  [[nodiscard]] virtual bool MayChangeUnseen() const { return false; }

 protected:
  ~Skeleton() = default;
};

}  // namespace sluice::netcdf
