// Serves a read in place of the node that holds the fragment, when too many readers want it.
//
// It fetches the reply once and keeps it for a moment. It does not look inside: the readers check
// the checksums, and go back to the holder after any trouble. See journal/hot-regions.md.
#pragma once

#include <map>

#include "io/scratch_pool.h"
#include "transfer/links/links.h"

namespace sluice::transfer {

class StandIn {
 public:
  using Body = io::ScratchPool::Lease;

  // Replies are kept in memory from `try_take`, which may give none.
  StandIn(io::Loop& loop, wire::Credentials credentials,
          std::function<Body(std::uint64_t bytes)> try_take);
  ~StandIn();

  // Both may be called from any thread.
  void SetMap(ClusterMap map);
  // `done` is called on this object's loop, with null if the reply cannot be had.
  void Read(wire::DataRequest request, std::function<void(Body)> done);

 private:
  struct Copy;

  void Serve(const wire::DataRequest& request, std::function<void(Body)> done);
  void DropIdleFor(Duration idle);
  void SweepLater();

  io::Loop& loop_;
  std::function<Body(std::uint64_t)> try_take_;
  Links links_;
  std::map<Bytes, std::unique_ptr<Copy>> copies_;  // By the encoded read.
  bool sweeping_ = false;
};

}  // namespace sluice::transfer
