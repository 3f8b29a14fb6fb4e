// The IPv4 addresses that a host's ranks have found behind nodes' names, so that the host looks
// each name up about once, and not once for every rank. See journal/first-step.md.
//
// A wrong entry costs one failed connection: the handshake and each reply say who is answering.
#pragma once

#include <array>
#include <atomic>

#include "base/striping.h"

namespace sluice::transfer {

// A view of entries that processes share.
class AddressBook {
 public:
  // By node: half of the name's hash, then the address. Zeros are an empty book.
  using Entries = std::array<std::atomic<std::uint64_t>, kMaxNodes>;

  AddressBook() = default;
  explicit AddressBook(Entries& entries) : entries_(&entries) {}

  // The numeric form of `named` if that is known, and otherwise `named`.
  [[nodiscard]] Address Find(NodeId node, const Address& named) const;
  // The node has answered at `numeric`.
  void Note(NodeId node, const Address& named, const Address& numeric) const;
  void Forget(NodeId node) const;

 private:
  Entries* entries_ = nullptr;
};

}  // namespace sluice::transfer
