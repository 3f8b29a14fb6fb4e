#include "transfer/flow/address_book.h"

#include <arpa/inet.h>

#include "base/checksum.h"

namespace sluice::transfer {
namespace {

constexpr std::uint64_t kAddressBits = UINT32_MAX;

// Never 0.
std::uint64_t TagOf(const Address& named) {
  return (DigestOf(std::as_bytes(std::span(named.host))).low & ~kAddressBits) | (kAddressBits + 1);
}

}  // namespace

Address AddressBook::Find(NodeId node, const Address& named) const {
  const std::uint64_t entry = entries_ == nullptr ? 0 : entries_->numbers[node % kMaxNodes].load();
  if ((entry & ~kAddressBits) != TagOf(named)) return named;
  const in_addr number{static_cast<in_addr_t>(entry)};
  std::array<char, INET_ADDRSTRLEN> text{};
  return {inet_ntop(AF_INET, &number, text.data(), text.size()), named.port};
}

void AddressBook::Note(NodeId node, const Address& named, const Address& numeric) const {
  in_addr number{};
  if (entries_ == nullptr || inet_pton(AF_INET, numeric.host.c_str(), &number) != 1) return;
  entries_->numbers[node % kMaxNodes] = TagOf(named) | number.s_addr;
}

void AddressBook::Forget(NodeId node) const {
  if (entries_ != nullptr) entries_->numbers[node % kMaxNodes] = 0;
}

bool AddressBook::HasFailed(NodeId node, std::size_t way) const {
  return entries_ != nullptr && (entries_->failed_ways[node % kMaxNodes] & (1U << way)) != 0;
}

void AddressBook::NoteFailed(NodeId node, std::size_t way, bool failed) const {
  if (entries_ == nullptr || HasFailed(node, way) == failed) return;
  std::atomic<std::uint16_t>& ways = entries_->failed_ways[node % kMaxNodes];
  failed ? ways |= 1U << way : ways &= ~(1U << way);
}

}  // namespace sluice::transfer
