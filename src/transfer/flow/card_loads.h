// How full this host's network cards are in one direction, so that a request can take the emptiest.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <utility>

#include "base/striping.h"
#include "transfer/flow/budget.h"

namespace sluice::transfer {

using BytesByCard = std::array<std::uint64_t, kMaxCards>;

// What all of the host's transfers of one kind have in flight, and may have.
struct HostLoads {
  BytesByCard bytes{};
  BytesByCard budgets{};
  // They have carried nothing for a while in which others have, so their budgets say little.
  std::bitset<kMaxCards> unmeasured{};
};

class CardLoads {
 public:
  // Bytes on a card, until destroyed.
  class Load {
   public:
    Load() = default;
    Load(std::uint64_t& sum, std::uint64_t bytes) : sum_(&sum), bytes_(bytes) { sum += bytes; }
    Load(Load&& other) noexcept : sum_(std::exchange(other.sum_, nullptr)), bytes_(other.bytes_) {}
    Load& operator=(Load&&) = delete;
    ~Load() {
      if (sum_ != nullptr) *sum_ -= bytes_;
    }

   private:
    std::uint64_t* sum_ = nullptr;
    std::uint64_t bytes_ = 0;
  };

  [[nodiscard]] Load Add(std::uint8_t card, std::uint64_t bytes) { return {own_[card], bytes}; }
  [[nodiscard]] const BytesByCard& own() const { return own_; }

  // `host` includes own().
  void Learn(const HostLoads& host) {
    others_ = host;
    for (std::size_t card = 0; card < kMaxCards; ++card) {
      others_.bytes[card] -= std::min(others_.bytes[card], own_[card]);
    }
  }

  // The share of its budget that the card would hold with so many bytes more.
  [[nodiscard]] double FullnessWith(std::uint8_t card, std::uint64_t bytes) const {
    const std::uint64_t held = own_[card] + others_.bytes[card];
    if (held == 0 && others_.unmeasured[card]) return 0;
    const std::uint64_t budget = std::max(others_.budgets[card], kLeastBudgetBytes);
    return static_cast<double>(held + bytes) / static_cast<double>(budget);
  }

 private:
  BytesByCard own_{};
  HostLoads others_;
};

struct DuplexLoads {
  CardLoads out;
  CardLoads in;
};

}  // namespace sluice::transfer
