#include "client/gateway/met_streams.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace sluice::client {
namespace {

// Of new names, this takes one in 50 million for old after 100,000 streams, and one in 50 after a
// million.
constexpr std::size_t kFilterBits = 8 * kMiB;
constexpr std::size_t kBitsOfAName = 7;

Digest DigestOfName(std::string_view stream) { return DigestOf(std::as_bytes(std::span(stream))); }

std::array<std::size_t, kBitsOfAName> BitsOf(const Digest& name) {
  std::array<std::size_t, kBitsOfAName> bits{};
  for (std::size_t each = 0; each < bits.size(); ++each) {
    bits[each] = HashOf(name.low, name.high, each) % kFilterBits;
  }
  return bits;
}

}  // namespace

void MetStreams::Note(std::string_view stream, core::Epoch epoch) {
  const auto older_of = [this](core::Epoch in) {
    return std::ranges::find(eras_, core::EraOf(in), &Older::era);
  };
  if (older_of(epoch) == eras_.end()) eras_.push_back({core::EraOf(epoch)});
  const Digest name = DigestOfName(stream);
  if (exact_.insert_or_assign(name, epoch).second) order_.push_back(name);
  if (order_.size() <= kKeptExactly) return;

  const auto oldest = exact_.extract(order_.front());
  order_.pop_front();
  std::vector<bool>& filter = older_of(oldest.mapped())->filter;
  filter.resize(kFilterBits);
  for (const std::size_t bit : BitsOf(oldest.key())) filter[bit] = true;
}

core::Epoch MetStreams::LastEpochOf(std::string_view stream) const {
  const Digest name = DigestOfName(stream);
  if (const auto found = exact_.find(name); found != exact_.end()) return found->second;
  for (const Older& older : std::views::reverse(eras_)) {
    const auto is_set = [&](std::size_t bit) -> bool { return older.filter[bit]; };
    if (!older.filter.empty() && std::ranges::all_of(BitsOf(name), is_set)) return older.era;
  }
  return 0;
}

}  // namespace sluice::client
