// Rebuilds fragments, for this node's store or for another node, and drops or evicts large steps.
// It does so on loops of its own.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <memory>

#include "core/records/overview.h"
#include "node/self.h"
#include "node/upkeep/rebuilt_copies.h"
#include "store/store.h"
#include "transfer/jobs/transfer.h"

namespace sluice::node {

class Repairer {
 public:
  Repairer(const Self& self, const core::Overview& state, const std::vector<io::Loop*>& loops,
           store::Store& store);

  // These are called on the control loop, as `done` is. The first is for each audit.
  void Follow(bool served_ranks);
  // If the job's helper fails, this node tries by itself.
  void Rebuild(transfer::RecoverJob job, std::function<void(Status)> done);
  // As the store's. A step with few fragments here is done before they return.
  void Drop(Generation generation);
  void Trim(Generation generation, std::uint64_t resident_bytes);
  // Ends the step's rebuilds with kCancelled.
  void Cancel(Generation generation);

  // From any thread. `done` is called on any, with null if the fragment cannot be had now.
  void Help(const wire::RebuildFragment& request, const RebuiltCopies::OnBody& done);
  [[nodiscard]] std::uint64_t repaired_bytes() const { return repaired_bytes_; }

 private:
  using Recovered = transfer::DataPath::Done<transfer::SharedBody>;
  struct Recovery {
    Generation generation{};
    Recovered done;
    std::unique_ptr<transfer::Transfer> transfer{};
  };
  // Used on its loop.
  struct Worker {
    io::Loop& loop;
    std::unique_ptr<transfer::DataPath> path;
    std::list<Recovery> recoveries{};
  };

  [[nodiscard]] RebuiltCopies::Means MeansForCopies();
  void FollowMap();
  void RunAsideIfLarge(Generation generation, io::Task task);
  [[nodiscard]] Worker& NextWorker() { return workers_[turns_++ % workers_.size()]; }

  // These run on the worker's loop.
  void RebuildOn(Worker& worker, const transfer::RecoverJob& job,
                 const std::function<void(Status)>& done);
  [[nodiscard]] transfer::RecoverJob Deferring(Worker& worker, transfer::RecoverJob job);
  static void Recover(Worker& worker, transfer::RecoverJob job, Recovered done);
  [[nodiscard]] transfer::Deference DeferenceAt(Instant now);
  Status Keep(const StripedFragment& fragment, const transfer::SharedBody& body);

  const Self& self_;
  const core::Overview& state_;
  store::Store& store_;
  std::deque<Worker> workers_;
  RebuiltCopies copies_;  // Used on the last worker's loop.
  std::uint64_t map_version_ = 0;
  std::optional<Instant> served_ranks_at_;

  std::atomic<bool> ranks_are_about_ = true;
  std::atomic<Instant> began_at_ = Instant::min();   // The present repair,
  std::atomic<Instant> worked_at_ = Instant::min();  // and when a rebuild last had its turn.
  std::atomic<std::size_t> turns_ = 0;
  // Shared with replies, which may outlive this.
  std::shared_ptr<std::atomic<std::uint64_t>> helping_bytes_ =
      std::make_shared<std::atomic<std::uint64_t>>(0);
  std::atomic<std::uint64_t> repaired_bytes_ = 0;
};

}  // namespace sluice::node
