// The floor of a step between machines: the same bytes behind the same barrier, with no checksums,
// parity arithmetic or ledger. See bench/README.md.
#pragma once

#include <string>
#include <vector>

#include "harness/crews.h"
#include "io/sockets.h"

namespace sluice::bare {

inline constexpr std::size_t kMostRequestBytes = 4 * kMiB;
inline constexpr std::size_t kAcknowledgementBytes = 8;

// A put's bytes follow it, and are acknowledged. A get is answered with its bytes.
struct Request {
  std::uint32_t is_get = 0;
  std::uint32_t bytes = 0;
};

// The next part of a gibibyte, so that bytes are no more in cache than a real step's. Thread-safe.
[[nodiscard]] std::byte* ColdMemory(std::size_t bytes);

// Blocking sockets, with the options of Sluice's own. These abort on failure.
[[nodiscard]] io::Descriptor Listen(std::uint16_t port);
[[nodiscard]] io::Descriptor Connect(const Address& address);

[[noreturn]] void Serve(std::uint16_t port, std::size_t threads);

struct LoadOptions {
  std::vector<Address> nodes;
  std::uint32_t hosts = 1;
  std::uint32_t host_index = 0;
  Address coordinator;
  bench::HostBytes bytes;       // Of this host, before parity.
  unsigned data_fragments = 8;  // For each one of parity.
  std::size_t steps = 5;
  std::vector<std::string> plans;
};
[[nodiscard]] Status Load(const LoadOptions& options);

}  // namespace sluice::bare
