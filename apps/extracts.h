// Copies runs of a step's arrays to files, in bounded memory.
#pragma once

#include <span>

#include "data_files.h"
#include "picking.h"
#include "sluice/client.h"

namespace sluice::cli {

// Whole elements of what is picked of an array, counted in bytes and in C order.
struct Extract {
  const ArraySpec* array = nullptr;
  Picked picked;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  OutputFile* file = nullptr;
};

// Small extracts share a get. Each get runs while what the last one brought is written.
[[nodiscard]] Status CopyOut(const OpenStep& step, std::span<const Extract> extracts,
                             Timeout patience);

}  // namespace sluice::cli
