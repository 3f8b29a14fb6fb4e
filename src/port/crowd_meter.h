// Notices the reads that very many readers make at once, and deals those out among stand-ins.
#pragma once

#include <array>
#include <optional>

#include "wire/data_messages.h"

namespace sluice::port {

// One for each data thread.
class CrowdMeter {
 public:
  // Sending a smaller read elsewhere would cost this node about as much as serving it.
  static constexpr std::uint64_t kLeastBytes = 32 * kKiB;

  // `read` and `reader` are hashes or keys, and `stand_ins` is as in wire::Routing. Returns the
  // number of the stand-in to ask, or nothing if this node should serve the read.
  std::optional<std::uint8_t> Note(std::uint64_t read, std::uint64_t bytes, std::uint64_t reader,
                                   std::uint8_t stand_ins, Instant now);

 private:
  static constexpr std::size_t kMostCrowds = 16;

  struct Crowd {
    std::uint64_t read = 0;
    std::uint64_t bytes = 0;  // Of one reply.
    std::uint64_t readers = 0;
    std::uint64_t last_reader = 0;
    std::uint64_t asked_before = 0;  // `asked_bytes_` when it began.
    Instant noted_at;
  };

  // Its part of all that was asked for since it began.
  [[nodiscard]] double ShareOf(const Crowd& crowd) const;

  std::array<Crowd, kMostCrowds> crowds_;
  std::uint64_t asked_bytes_ = 0;
};

}  // namespace sluice::port
