// Rebuilds fragments into the store, and drops large steps from it, on a loop of its own.
#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "core/overview.h"
#include "node/self.h"
#include "store/store.h"
#include "transfer/transfer.h"

namespace sluice::node {

class Repairer {
 public:
  Repairer(const Self& self, const core::Overview& state, io::Loop& loop, store::Store& store);

  // Called on the control loop, as `done` is.
  void Rebuild(const FragmentId& id, const Placement& placement, std::function<void(Status)> done);
  void Drop(Generation generation);
  // Ends the step's rebuilds with kCancelled.
  void Cancel(Generation generation);

  // From any thread.
  [[nodiscard]] std::uint64_t repaired_bytes() const { return repaired_bytes_; }

 private:
  struct Rebuilding {
    std::function<void(Status)> done;
    std::unique_ptr<transfer::Transfer> transfer;
  };

  void End(FragmentId id, Status status);
  Status Keep(const FragmentId& id, std::uint32_t length, Result<ByteView> body);

  const Self& self_;
  const core::Overview& state_;
  std::uint64_t map_version_ = 0;
  std::atomic<std::uint64_t> repaired_bytes_ = 0;

  // Used on the repair loop.
  io::Loop& loop_;
  store::Store& store_;
  std::unique_ptr<transfer::DataPath> path_;
  std::map<FragmentId, Rebuilding> rebuilding_;
};

}  // namespace sluice::node
