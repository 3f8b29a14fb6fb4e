// Small text and JSON files, which at first only their owner can read.
#pragma once

#include <filesystem>
#include <string>

#include <nlohmann/json.hpp>

#include "base/basics.h"
#include "base/text.h"

namespace sluice::wire {

inline constexpr std::uint64_t kMaxSettingsBytes = 4 * kMiB;

// "cannot <verb> '<path>': <cause>"
[[nodiscard]] Error FileError(std::string_view verb, const std::filesystem::path& path, int cause);

// Whose files are believed. Root's always are.
enum class Trust : std::uint8_t {
  kAnyone,
  kUnlessPlanted,  // Another user's too, unless it lies in a folder that everybody can write.
  kOwn,
};

// Who may read a file that has been written.
enum class Rights : std::uint8_t {
  kOwnerOnly,
  kAsBefore,  // By the owner, group, mode and access list of the file that it replaces.
};

// If `from` has none, the draft loses any that its folder has given it.
[[nodiscard]] bool CopyAccessList(const std::filesystem::path& from, int draft);

// Without a byte order mark. kUnavailable if the file is not there, and kDenied if it, or a link to
// it, is not to be believed.
[[nodiscard]] Result<std::string> ReadText(const std::filesystem::path& path,
                                           Trust trust = Trust::kAnyone,
                                           std::uint64_t most_bytes = kMaxSettingsBytes);
// Readers see the old contents or the new, never a part. The new outlast a power cut.
[[nodiscard]] Status WriteText(const std::filesystem::path& path, std::string_view text,
                               Rights rights = Rights::kOwnerOnly);
// Makes the creation or removal of that name outlast a power cut, where its folder can be synced.
void SyncNameOf(const std::filesystem::path& path);
// Removes such a file, and what interrupted writes of it have left.
void RemoveText(const std::filesystem::path& path);

// `interpret` turns the document into a Result, and may leave wrong types to nlohmann's checks.
template <class Interpret>
[[nodiscard]] auto ReadJson(const std::filesystem::path& path, Interpret interpret,
                            Trust trust = Trust::kAnyone) -> decltype(interpret(nlohmann::json())) {
  const auto text = ReadText(path, trust);
  if (!text) return Fail(text.error());
  try {
    return interpret(nlohmann::json::parse(*text)).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{}: {}", Quoted(path.native()), error.message)};
    });
  } catch (const nlohmann::json::exception& error) {
    const std::string_view what = error.what();  // "[json.exception.kind] cause"
    return Fail(Code::kInvalidArgument, "{} is malformed: {}", Quoted(path.native()),
                Escaped(what.substr(what.find(' ') + 1)));
  }
}

[[nodiscard]] Status WriteJson(const std::filesystem::path& path, const nlohmann::json& document,
                               Rights rights = Rights::kOwnerOnly);

}  // namespace sluice::wire
