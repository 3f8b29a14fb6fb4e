// A data path on a thread of its own, used from another loop.
#pragma once

#include <memory>

#include "io/event_loop.h"
#include "io/threads.h"
#include "transfer/transfer.h"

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

  // These keep DataPath's contracts. Cancelling a transfer waits for the lane's current turn.
  void SetMap(const ClusterMap& map);
  void Suspect(NodeId node);
  [[nodiscard]] std::unique_ptr<Transfer> Put(PutJob job, Done<StoredPut> done);
  [[nodiscard]] std::unique_ptr<Transfer> Get(GetJob job, Done<void> done);

 private:
  template <class T>
  class Crossing;

  io::Loop& home_;
  std::unique_ptr<io::EventLoop> loop_;
  std::unique_ptr<DataPath> path_;  // on loop_
  io::Thread thread_;
};

}  // namespace sluice::transfer
