// The IPv4 addresses that a host's ranks have found behind nodes' names, so that the host looks
// each name up about once, and not once for every rank. See journal/first-step.md. Likewise
// the ways to nodes that have failed, so that not every rank waits for a dead card, and the
// delay on all ways.
//
// A wrong entry costs one failed connection: the handshake and each reply say who is answering.
#pragma once

#include <array>
#include <atomic>

#include "base/striping.h"
#include "io/queue_delay.h"

namespace sluice::transfer {

// A view of entries that processes share.
class AddressBook {
 public:
  // By node. Zeros are an empty book.
  struct Entries {
    // Half of the name's hash, then the address.
    std::array<std::atomic<std::uint64_t>, kMaxNodes> numbers;
    std::array<std::atomic<std::uint16_t>, kMaxNodes> failed_ways;  // A bit for each.
    io::QueueDelay delay;
  };

  AddressBook() = default;
  explicit AddressBook(Entries& entries) : entries_(&entries) {}

  // The numeric form of `named` if that is known, and otherwise `named`.
  [[nodiscard]] Address Find(NodeId node, const Address& named) const;
  // The node has answered at `numeric`.
  void Note(NodeId node, const Address& named, const Address& numeric) const;
  void Forget(NodeId node) const;

  // `way` is a place in io::WaysTo's list.
  [[nodiscard]] bool HasFailed(NodeId node, std::size_t way) const;
  void NoteFailed(NodeId node, std::size_t way, bool failed) const;

  // Null if the book keeps nothing.
  [[nodiscard]] io::QueueDelay* delay() const { return entries_ ? &entries_->delay : nullptr; }

 private:
  Entries* entries_ = nullptr;
};

}  // namespace sluice::transfer
