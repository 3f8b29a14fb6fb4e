// A stream remembers which arrays its steps have had, so that a subscriber whose own steps lack
// them is not told that it has mistyped their names. It keeps four bytes for each of the first few
// thousand, until it is dormant.
#pragma once

#include "core/records/stream.h"

namespace sluice::core {

// What noting the declaration's arrays would add to the ledger's memory.
[[nodiscard]] std::uint64_t NewArrayNamesMetadata(const Stream& stream,
                                                  const Declaration& declaration);
void NoteArrayNames(Stream& stream, const Declaration& declaration);
void NoteArrayNames(Stream& stream, const Stream& elsewhere);
[[nodiscard]] bool HasHadAnyOf(const Stream& stream, const std::vector<std::string>& arrays);

}  // namespace sluice::core
