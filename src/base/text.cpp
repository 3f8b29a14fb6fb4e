#include "base/text.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/nowide/utf/utf.hpp>

namespace sluice {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t factor;
};

constexpr std::uint64_t kTiB = 1024 * kGiB;
constexpr std::uint64_t kKB = 1000;
constexpr auto kSizeUnits = std::to_array<Unit>({
    {"", 1},
    {"b", 1},
    {"k", kKiB},
    {"ki", kKiB},
    {"kib", kKiB},
    {"kb", kKB},
    {"m", kMiB},
    {"mi", kMiB},
    {"mib", kMiB},
    {"mb", 1000 * kKB},
    {"g", kGiB},
    {"gi", kGiB},
    {"gib", kGiB},
    {"gb", 1'000'000 * kKB},
    {"t", kTiB},
    {"ti", kTiB},
    {"tib", kTiB},
    {"tb", 1'000'000'000 * kKB},
});
constexpr auto kTimeUnits = std::to_array<Unit>({
    {"", 1000},
    {"ms", 1},
    {"s", 1000},
    {"sec", 1000},
    {"m", 60'000},
    {"min", 60'000},
    {"h", 3'600'000},
    {"d", 86'400'000},
});

std::string Normalized(std::string_view text) {
  const std::locale& plain = std::locale::classic();
  return boost::to_lower_copy(boost::trim_copy(std::string(text), plain), plain);
}

// A decimal number and one of `units`, as a count of the smallest unit below 2^63.
std::optional<std::uint64_t> ParseQuantity(std::string_view text, std::span<const Unit> units) {
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  const auto unit = std::ranges::find(units, Normalized(text.substr(number.size())), &Unit::name);
  long double value = 0;  // It holds every 64-bit integer exactly.
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
  if (error != std::errc() || end != number.end() || unit == units.end()) return std::nullopt;
  const long double count = std::round(value * unit->factor);
  // "1.500" bytes may be a thousands separator at work.
  const bool splits_smallest_unit = unit->factor == 1 && number.find('.') != std::string_view::npos;
  if (splits_smallest_unit || (count == 0 && value != 0) || count >= 0x1p63L) return std::nullopt;
  return static_cast<std::uint64_t>(count);
}

// Control characters, and the marks that reorder or break the text around them.
bool IsUnprintable(std::uint32_t point) {
  return point < 0x20 || (point >= 0x7F && point <= 0x9F) || (point >= 0x2028 && point <= 0x202E) ||
         (point >= 0x2066 && point <= 0x2069);
}

}  // namespace

Result<std::uint64_t> ParseSize(std::string_view text) {
  if (const auto bytes = ParseQuantity(Normalized(text), kSizeUnits)) return *bytes;
  return Fail(Code::kInvalidArgument,
              "{} is not a size: write one below 8 EiB, like 4096, 512MiB or 1.5G", Quoted(text));
}

Result<std::uint64_t> ParseRate(std::string_view text) {
  std::string size = Normalized(text);
  const std::size_t slash = size.find('/');
  if (slash != std::string::npos && Normalized(size.substr(slash + 1)) == "s") size.erase(slash);
  if (const auto bytes = ParseQuantity(size, kSizeUnits)) return *bytes;
  return Fail(Code::kInvalidArgument, "{} is not a rate: write one like 200MiB/s", Quoted(text));
}

Result<Timeout> ParseDuration(std::string_view text) {
  constexpr Timeout kLongest = std::chrono::years(100);  // A deadline stays within an Instant.
  const auto count = ParseQuantity(Normalized(text), kTimeUnits);
  if (count && Timeout(*count) <= kLongest) return Timeout(*count);
  return Fail(Code::kInvalidArgument,
              "{} is not a duration: write one below 100 years, like 500ms, 30s, 2m or 1h",
              Quoted(text));
}

std::string FormatSize(std::uint64_t bytes) {
  constexpr std::array kNames = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; value >= 1023.95; ++unit) value /= 1024;
  return fmt::format("{:g} {}", std::round(value * 10) / 10, kNames[unit]);
}

std::string DescribeAilment(Ailment ailment, Duration wait, Duration usual) {
  if (ailment == Ailment::kSilent) return fmt::format("it has been silent for {} ms", wait / 1ms);
  if (ailment == Ailment::kMending) return "it answers promptly again, and will soon be taken back";
  return fmt::format("{} (it answers in {:.1f} ms, and its peers in {:.1f} ms)",
                     ailment == Ailment::kStarved ? "it is short of CPU, or keeps being paused"
                                                  : "its link is slow, lossy or overloaded",
                     wait / 1.0ms, usual / 1.0ms);
}

std::string Escaped(std::string_view text) {
  namespace utf = boost::nowide::utf;
  std::string out;
  while (!text.empty()) {
    const char* next = text.data();
    const utf::code_point point = utf::utf_traits<char>::decode(next, text.data() + text.size());
    if (point == utf::illegal || point == utf::incomplete || IsUnprintable(point)) {
      out += fmt::format("\\x{:02x}", static_cast<unsigned char>(text.front()));
      text.remove_prefix(1);
    } else {
      out.append(text.data(), next);
      text.remove_prefix(next - text.data());
    }
  }
  return out;
}

std::string Quoted(std::string_view name) {
  constexpr std::size_t kLongestPath = 4096;
  constexpr std::size_t kShownOfLonger = 100;
  if (name.size() <= kLongestPath) return "'" + Escaped(name) + "'";
  return fmt::format("'{}...' ({} bytes)", Escaped(name.substr(0, kShownOfLonger)), name.size());
}

std::string ShellWord(std::string_view name) {
  if (Escaped(name) == name && std::ranges::count(name, '\'') == 0) return Quoted(name);
  std::string word;
  for (const char letter : name) {
    if (letter == '\'' || letter == '\\') word += '\\';
    word += letter;
  }
  return "$" + Quoted(word);
}

}  // namespace sluice
