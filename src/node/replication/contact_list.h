// Clients find the cluster through the nodes that its file lists, and those could found another. So
// a fault that the cluster covers must not take them all, and if it could, the nodes add spares.
#pragma once

#include <functional>

#include "core/records/overview.h"
#include "node/self.h"

namespace sluice::node {

class ContactList {
 public:
  // Called on `disk_loop`, to rewrite the spare contacts in this node's cluster file. It may be
  // empty.
  using Write = std::function<void(const wire::SpareContacts&)>;

  ContactList(const Self& self, const core::Overview& state, io::Loop& disk_loop, Write write);

  // While the node's ledger is current.
  void Review();
  [[nodiscard]] bool writing() const { return writing_; }

 private:
  const Self& self_;
  const core::Overview& state_;
  io::Loop& disk_loop_;
  Write write_;
  wire::SpareContacts spares_;  // As in the file, for all that this node knows.
  std::uint64_t reviewed_map_ = 0;
  bool writing_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
