// The type and the fill value that an array has in a Zarr store.
//
// A folder records them, so that a release with other rules still reads and extends it rightly.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::archive {

// Marks are below 2^53, because xarray compares as float64.
inline constexpr std::uint64_t kUsualMark = 8'765'432'101'234'567;

// 64-bit integers have no wider type. Their mark differs from step to step, so that data which
// holds one step's mark, perhaps from an export, does not hold the next one's.
[[nodiscard]] std::uint64_t DrawMark(std::uint64_t fingerprint);

struct ZarrForm {
  DType dtype{};
  Bytes fill{};  // One element, or none.

  // Zarr has no holes, only a fill value, and readers such as xarray mask whatever equals that. So
  // it must not be a value that is data. The array's own first mark serves, or else NaN. Integers
  // and bool may use every value of their type, so with holes they are stored twice as wide, which
  // leaves a value over. Those of 64 bits get `drawn`. Zarr lacks bfloat16, which becomes float32.
  // So does scaled float16 with no mark but NaN, which xarray would scale in float16.
  // Text has no fill value: its holes are NULs, which end it.
  [[nodiscard]] static ZarrForm For(const ArraySpec& array, bool has_holes, std::uint64_t drawn);
  // What it has in a folder that records none, as those of releases up to 0.4.0.
  [[nodiscard]] static ZarrForm Unrecorded(const ArraySpec& array, bool has_holes,
                                           std::uint64_t drawn);

  [[nodiscard]] nlohmann::json ToJson() const;
  // Throws unless the array can be stored so.
  [[nodiscard]] static ZarrForm From(const nlohmann::json& json, const ArraySpec& array);
};

}  // namespace sluice::archive
