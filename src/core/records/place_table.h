// A hash table of places in some vector, whose items are the keys. It takes 4 bytes a bucket,
// where a map would hold every key a second time.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace sluice::core {

inline void StartLoading(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // GCC drops a loop that does nothing but prefetch.
}

class PlaceTable {
 public:
  // Adds the next place, counting from 0. `key_at(place)` gives a number for any of them.
  void Add(const auto& key_at) {
    if (++places_ * 4 <= buckets_.size() * 3) return Insert(places_ - 1, key_at(places_ - 1));
    buckets_.assign(std::max<std::size_t>(2 * buckets_.size(), 4), 0);
    for (std::uint32_t place = 0; place < places_; ++place) Insert(place, key_at(place));
  }

  // Of the places that were added under `key`, one that `matches`.
  [[nodiscard]] std::optional<std::uint32_t> Find(std::uint64_t key, const auto& matches) const {
    if (places_ == 0) return std::nullopt;
    for (std::size_t at = Home(key); buckets_[at] != 0; at = (at + 1) & mask()) {
      const std::uint32_t place = (buckets_[at] ^ Tag(key)) - 1;
      if (place < places_ && matches(place)) return place;
    }
    return std::nullopt;
  }

  void Prefetch(std::uint64_t key) const { StartLoading(buckets_.data() + Home(key)); }

 private:
  static std::uint64_t Hash(std::uint64_t key) { return key * 0x9E3779B97F4A7C15; }
  [[nodiscard]] std::uint32_t mask() const { return buckets_.size() - 1; }
  [[nodiscard]] std::size_t Home(std::uint64_t key) const {
    return (Hash(key) >> 32U) * buckets_.size() >> 32U;
  }
  [[nodiscard]] std::uint32_t Tag(std::uint64_t key) const { return Hash(key) & ~mask(); }

  void Insert(std::uint32_t place, std::uint64_t key) {
    std::size_t at = Home(key);
    while (buckets_[at] != 0) at = (at + 1) & mask();
    buckets_[at] = Tag(key) | (place + 1);
  }

  // A power of two of them. Each is 0, or a place plus one under more bits of its key's hash, which
  // spare a search a look at other keys.
  std::vector<std::uint32_t> buckets_;
  std::size_t places_ = 0;
};

}  // namespace sluice::core
