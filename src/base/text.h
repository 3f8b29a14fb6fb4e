// Sizes, times and users' names as people type and read them.
#pragma once

#include <string>
#include <string_view>

#include "base/basics.h"
#include "sluice/cluster_status.h"
#include "sluice/model.h"

namespace sluice {

// "4096", "4G", "4 GiB", "1.5gb". K, M, G, T and KiB... are powers of 1024; kB, MB... of 1000.
[[nodiscard]] Result<std::uint64_t> ParseSize(std::string_view text);
// A size with an optional "/s".
[[nodiscard]] Result<std::uint64_t> ParseRate(std::string_view text);
// "30s", "500 ms", "2m", "1h". A bare number is seconds.
[[nodiscard]] Result<Timeout> ParseDuration(std::string_view text);

// "1.5 GiB"
[[nodiscard]] std::string FormatSize(std::uint64_t bytes);
// "its link is slow, lossy or overloaded (it answers in 31.0 ms, and its peers in 1.2 ms)"
[[nodiscard]] std::string DescribeAilment(Ailment ailment, Duration wait, Duration usual);
// With control characters and invalid UTF-8 as \xNN: safe in a log or terminal.
[[nodiscard]] std::string Escaped(std::string_view text);
// Escaped, and in single quotes. Of one that is longer than any path, only the start.
[[nodiscard]] std::string Quoted(std::string_view name);
// The same for a command that a message gives: a shell reads it as one word, which is `name`.
[[nodiscard]] std::string ShellWord(std::string_view name);

}  // namespace sluice
