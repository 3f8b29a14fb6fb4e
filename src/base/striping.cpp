#include "base/striping.h"

#include <algorithm>

namespace sluice {

std::uint32_t DataFragmentsFor(const StripePolicy& policy, std::size_t domains) {
  if (domains <= policy.parity) return 0;
  const std::size_t spare = domains >= policy.parity + 3 ? 1 : 0;
  return std::min<std::size_t>(policy.data, domains - policy.parity - spare);
}

Striping Striping::For(std::uint64_t bytes, std::uint32_t max_data, const StripePolicy& policy) {
  Striping striping{.bytes = bytes, .parity = policy.parity};
  if (bytes == 0) return striping;
  striping.data = std::clamp<std::uint64_t>(bytes / policy.min_fragment_bytes, 1, max_data);
  const std::uint64_t stripes =
      DivideUp(bytes, std::uint64_t{policy.max_fragment_bytes} * striping.data);
  striping.fragment_bytes = RoundUp(DivideUp(bytes, stripes * striping.data), kBlockBytes);
  return striping;
}

bool Striping::Valid() const {
  constexpr std::uint64_t kMaxPutBytes = std::uint64_t{1} << 42U;  // Fragment numbers fit 32 bits.
  return data >= 1 && data <= kMaxDataFragments && parity <= kMaxParityFragments &&
         fragment_bytes >= kBlockBytes && fragment_bytes <= kMaxFragmentBytes &&
         fragment_bytes % kBlockBytes == 0 && bytes <= kMaxPutBytes;
}

std::uint64_t Striping::OffsetOf(std::uint64_t fragment) const {
  return OffsetOf(fragment / width(), fragment % width());
}

std::uint32_t Striping::Length(std::uint64_t fragment) const {
  return Length(fragment / width(), fragment % width());
}

std::string FormatAddress(const Address& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace sluice
