#include "client/packing_setting.h"

#include <algorithm>
#include <cctype>
#include <cstdlib>

#include "base/text.h"

namespace sluice::client {

Result<transfer::Packing> PackingFromEnvironment() {
  const char* const given = std::getenv("SLUICE_PACKING");  // NOLINT: nothing here sets variables
  std::string word = given == nullptr ? "" : given;
  std::ranges::transform(word, word.begin(), [](unsigned char c) { return std::tolower(c); });
  const auto among = [&](std::initializer_list<std::string_view> words) {
    return std::ranges::count(words, word) > 0;
  };
  if (among({"", "auto"})) return transfer::Packing::kForSpeed;
  if (among({"on", "1", "true", "yes", "always"})) return transfer::Packing::kAlways;
  if (among({"off", "0", "false", "no", "never"})) return transfer::Packing::kNever;
  return Fail(Code::kInvalidArgument, "SLUICE_PACKING is {}, and must be auto, on or off",
              Quoted(word));
}

}  // namespace sluice::client
