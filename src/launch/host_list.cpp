#include "launch/host_list.h"

#include <algorithm>
#include <map>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/rack_names.h"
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
  if (word.find('=') != std::string::npos) {
    return Fail(Code::kInvalidArgument, "{} is not a host, and only rack=NAME may stand beside one",
                Quoted(word));
  }
  if (word.find(':') != std::string::npos && !word.ends_with(']')) return wire::ParseAddress(word);
  if (default_port != 0) return wire::ParseAddress(fmt::format("{}:{}", word, default_port));
  return Fail(Code::kInvalidArgument, "{} has no port: write HOST:PORT, or give --port",
              Quoted(word));
}

Result<HostList> CheckRacks(HostList list) {
  if (std::ranges::all_of(list.racks, &std::string::empty)) list.racks.clear();
  std::map<std::string_view, std::string_view> by_host;
  for (std::size_t node = 0; node < list.racks.size(); ++node) {
    const std::string& host = list.addresses[node].host;
    if (list.racks[node].empty()) {
      return Fail(Code::kInvalidArgument, "{} has no rack, though others have: add rack=NAME",
                  Quoted(host));
    }
    if (const auto first = by_host.try_emplace(host, list.racks[node]).first->second;
        RackKey(std::string(first)) != RackKey(list.racks[node])) {
      return Fail(Code::kInvalidArgument, "{} is in two racks, {} and {}", Quoted(host),
                  Quoted(first), Quoted(list.racks[node]));
    }
  }
  return list;
}

}  // namespace

Result<HostList> ParseHostList(const std::string& text, std::uint16_t default_port) {
  constexpr std::string_view kRack = "rack=";
  HostList list;
  std::string heading;
  for (const std::string& line : Split(text, "\r\n")) {
    std::size_t unnamed_from = list.addresses.size();
    bool is_headed = false;
    bool is_trailed = false;  // Then a later host of the line needs a rack of its own.
    for (const std::string& word : Split(line.substr(0, line.find('#')), " \t,;\"'")) {
      if (boost::istarts_with(word, kRack)) {
        const std::string rack = word.substr(kRack.size());
        if (rack.empty())
          return Fail(Code::kInvalidArgument, "write rack=NAME, with no blank or quote");
        if (Status named = wire::CheckRackName(rack); !named) return Fail(named.error());
        const bool has_hosts = unnamed_from < list.addresses.size();
        if (is_trailed && !has_hosts) {
          return Fail(Code::kInvalidArgument, "{} is in two racks, {} and {}",
                      Quoted(list.addresses.back().host), Quoted(list.racks.back()), Quoted(rack));
        }
        is_headed = is_headed || !has_hosts;
        is_trailed = !is_headed;
        if (is_headed) heading = rack;
        for (; !is_headed && unnamed_from < list.racks.size(); ++unnamed_from)
          list.racks[unnamed_from] = rack;
        continue;
      }
      auto address = ParseHost(word, default_port);
      if (!address) return Fail(address.error());
      list.addresses.push_back(std::move(*address));
      list.racks.push_back(is_trailed ? "" : heading);
    }
  }
  return CheckRacks(std::move(list));
}

}  // namespace sluice::launch
