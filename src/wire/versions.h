// Which protocols this release speaks. See docs/formats.md.
#pragma once

#include <cstdint>

namespace sluice::wire {

// Of the handshake itself, which can gain fields, and so need not change.
inline constexpr std::uint32_t kHandshakeVersion = 4;

struct VersionRange {
  std::uint32_t oldest = 0;
  std::uint32_t newest = 0;
};

struct Versions {
  // Of the messages on data ports, and between a client and its gateway. It rises only for a new
  // kind of message, or for a field that its receiver must not skip.
  VersionRange clients;
  // Of the messages between nodes, whose ledgers must also follow the same rules.
  std::uint32_t peers = 0;
};

[[nodiscard]] Versions SpokenVersions();

}  // namespace sluice::wire
