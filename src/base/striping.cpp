#include "base/striping.h"

#include <algorithm>

namespace sluice {
namespace {

constexpr std::uint32_t kLengthSteps = 256;

}  // namespace

std::uint32_t DataFragmentsFor(const StripePolicy& policy, std::size_t domains) {
  if (domains <= policy.parity) return 0;
  const std::size_t spare = !policy.survive_rack && domains >= policy.parity + 3 ? 1 : 0;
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
  return data >= 1 && data <= kMaxDataFragments && parity <= kMaxParityFragments &&
         fragment_bytes >= kBlockBytes && fragment_bytes <= kMaxFragmentBytes &&
         fragment_bytes % kBlockBytes == 0 && bytes <= kMaxPutBytes;
}

std::uint64_t Striping::OffsetOf(std::uint64_t fragment) const {
  return OffsetOf(fragment / width(), fragment % width());
}

std::uint32_t Striping::Span(std::uint64_t fragment) const {
  return Span(fragment / width(), fragment % width());
}

std::byte LengthCode(const Striping& striping, std::uint64_t packed_bytes) {
  const std::uint64_t steps = DivideUp(packed_bytes, striping.fragment_bytes / kLengthSteps);
  return static_cast<std::byte>(steps < kLengthSteps ? steps : 0);
}

std::uint32_t LengthFor(const Striping& striping, std::byte code, std::uint32_t span) {
  if (code == std::byte{0}) return span;
  const std::uint32_t length =
      std::to_integer<std::uint32_t>(code) * (striping.fragment_bytes / kLengthSteps);
  return std::min(span, std::max<std::uint32_t>(length, kBlockBytes));
}

std::uint32_t LengthOf(const Striping& striping, ByteView lengths, std::uint64_t stripe,
                       std::uint64_t column) {
  const std::uint32_t span = striping.Span(stripe, column);
  if (lengths.empty() || span == 0) return span;
  if (column < striping.data) {
    return LengthFor(striping, lengths[stripe * striping.data + column], span);
  }
  std::uint32_t longest = 0;
  for (std::uint32_t data = 0; data < striping.data; ++data) {
    longest = std::max(longest, LengthOf(striping, lengths, stripe, data));
  }
  return longest;
}

bool Placement::Valid() const {
  return striping.Valid() && nodes.size() == striping.fragments() && LengthsSuit(striping, lengths);
}

std::string FormatAddress(const Address& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace sluice
