// The streams that a client has met. They outlast their handles, to show a cluster that has lost
// its disks what it had. See journal/bugs/k40_client_grows_with_names.md.
#pragma once

#include <deque>
#include <map>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "protocol/terms.h"

namespace sluice::client {

class MetStreams {
 public:
  // Of older ones it knows only the era, from a Bloom filter of a fixed size.
  static constexpr std::size_t kKeptExactly = 1024;

  void Note(std::string_view stream, core::Epoch epoch);
  // 0 only if it has never been met. Among very many, a new one may pass for an old one.
  [[nodiscard]] core::Epoch LastEpochOf(std::string_view stream) const;

 private:
  struct Older {
    Era era = 0;
    std::vector<bool> filter{};  // Empty until it has a stream.
  };

  std::map<Digest, core::Epoch> exact_;
  std::deque<Digest> order_;  // Of those, oldest first.
  std::vector<Older> eras_;   // As they were met.
};

}  // namespace sluice::client
