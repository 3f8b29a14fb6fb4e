// A valid range that changes from row to row. A variable has only one, so it then shows none, and
// each row's own is applied to that row.
#pragma once

#include <vector>

#include "dataset/dataset.h"
#include "dataset/records.h"

namespace sluice::dataset {

// An archive's log has those attributes without their types.
[[nodiscard]] std::vector<Attribute> RangeFromLog(const Json& attributes,
                                                  const ArraySpec& declared);

// For each row that has the variable and may have another range than the last, in order.
void NoteRange(std::uint64_t row, std::vector<Attribute> range, Origin& origin);
// After the last. The statistics of a reduced row have left out what was invalid.
void SettleRange(bool is_reduced, ArraySpec& variable, Origin& origin);

// `piece` has been read from that row, and has no axis for it.
[[nodiscard]] Status MaskInvalid(const ArraySpec& variable, const Origin& origin, std::uint64_t row,
                                 const Target& piece);

}  // namespace sluice::dataset
