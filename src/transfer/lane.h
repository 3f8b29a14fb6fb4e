// A data path on a thread of its own, used from another loop.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "io/event_loop.h"
#include "io/shortage.h"
#include "io/threads.h"
#include "transfer/jobs/transfer.h"

namespace sluice::transfer {

class Lane {
 public:
  template <class T>
  using Done = DataPath::Done<T>;

  // Every call is made on `home`, and so is every callback.
  [[nodiscard]] static Result<std::unique_ptr<Lane>> Create(io::Loop& home,
                                                            wire::Credentials credentials);
  Lane(io::Loop& home, std::unique_ptr<io::EventLoop> loop, wire::Credentials credentials);
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  ~Lane();

  // None of its transfers exists, so it may be destroyed.
  [[nodiscard]] bool idle() const { return crossings_ == 0; }

  // These keep DataPath's contracts. Cancelling a transfer waits for the lane's current turn.
  void SetMap(const ClusterMap& map);
  void Suspect(NodeId node);
  [[nodiscard]] std::unique_ptr<Transfer> Put(PutJob job, Done<StoredPut> done);
  [[nodiscard]] std::unique_ptr<Transfer> Get(GetJob job, Done<void> done);

 private:
  template <class T>
  class Crossing;

  void Run(io::Shortage* shortage);
  void Announce(bool& fact);

  io::Loop& home_;
  std::unique_ptr<io::EventLoop> loop_;
  std::unique_ptr<DataPath> path_;  // on loop_
  std::size_t crossings_ = 0;
  std::atomic<bool> ending_ = false;
  std::mutex mutex_;
  std::condition_variable announced_;
  bool ended_ = false;  // Its thread has, and touches no transfer again.
  io::Thread thread_;
};

}  // namespace sluice::transfer
