// What makes a declaration valid, and what follows from one.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/basics.h"
#include "base/checksum.h"
#include "sluice/model.h"

namespace sluice::core {

// `kind` says what the name is of, for the message.
[[nodiscard]] Status CheckName(std::string_view kind, std::string_view name);
[[nodiscard]] Status CheckDeclaration(const Declaration& declaration);

// What names it in the ledger. It stays the same when a release adds fields that it does not set.
[[nodiscard]] Digest DigestOfDeclaration(const Declaration& declaration);

// The rest take valid declarations.

[[nodiscard]] std::uint64_t ArrayBytes(const ArraySpec& array);
// Of all its shared arrays.
[[nodiscard]] std::uint64_t SharedBytes(const Declaration& declaration);
// The most that the participants may put.
[[nodiscard]] std::uint64_t ExpectedBytes(const Declaration& declaration);
[[nodiscard]] std::optional<std::size_t> FindGroup(const Declaration& declaration,
                                                   std::string_view name);
// The first thing in which two unequal declarations differ, in words.
[[nodiscard]] std::string Difference(const Declaration& first, const Declaration& second);

// "stream 'ocean' step 7"
[[nodiscard]] std::string NameOf(std::string_view stream, Step step);

}  // namespace sluice::core
