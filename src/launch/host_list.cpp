#include "launch/host_list.h"

#include <algorithm>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/text.h"
#include "wire/cluster_file.h"

namespace sluice::launch {
namespace {

std::vector<std::string> Split(const std::string& text, const char* separators) {
  std::vector<std::string> words;
  boost::split(words, text, boost::is_any_of(separators));
  std::erase(words, "");
  return words;
}

Result<Address> ParseHost(const std::string& word, std::uint16_t default_port) {
  // "host 7000" or "host,7000" would otherwise be two hosts.
  if (std::ranges::all_of(word, boost::is_digit())) {
    return Fail(Code::kInvalidArgument, "{} is not a host: write a port as HOST:PORT", word);
  }
  if (word.find(':') != std::string::npos && !word.ends_with(']')) return wire::ParseAddress(word);
  if (default_port != 0) return wire::ParseAddress(fmt::format("{}:{}", word, default_port));
  return Fail(Code::kInvalidArgument, "{} has no port: write HOST:PORT, or give --port",
              Quoted(word));
}

}  // namespace

Result<std::vector<Address>> ParseHostList(const std::string& text, std::uint16_t default_port) {
  std::vector<Address> addresses;
  for (const std::string& line : Split(text, "\r\n")) {
    for (const std::string& word : Split(line.substr(0, line.find('#')), " \t,;\"'")) {
      auto address = ParseHost(word, default_port);
      if (!address) return Fail(address.error());
      addresses.push_back(std::move(*address));
    }
  }
  return addresses;
}

}  // namespace sluice::launch
