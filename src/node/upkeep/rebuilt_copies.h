// Serves thin reads of packed fragments whose own node does not answer.
//
// Only a whole fragment can be unpacked, so each reader would otherwise fetch a whole stripe. This
// rebuilds the fragment once for all of them, and keeps it for a moment. See journal/strips.md.
#pragma once

#include <map>

#include "io/loop.h"
#include "store/served.h"
#include "transfer/jobs/transfer.h"

namespace sluice::node {

// Used on one loop.
class RebuiltCopies {
 public:
  using OnBody = store::Served::OnBody;
  struct Means {
    // It calls back later, with the fragment and its checksums, or with null.
    std::function<void(const StripedFragment&, OnBody)> rebuild;
    std::function<io::ScratchPool::Lease(std::uint64_t bytes)> try_take;  // For replies.
    std::uint64_t most_bytes = 0;  // Of copies, and of the reads that wait for them.
  };

  RebuiltCopies(io::Loop& loop, Means means) : loop_(loop), means_(std::move(means)) {}

  // Gives the reply's body, or null if it cannot be had soon. Safe on any request.
  void Read(const StripedFragment& fragment, wire::ReadSelection selection, OnBody done);

 private:
  struct Waiter {
    Bytes request;  // Encoded, which is far smaller.
    OnBody done;

    [[nodiscard]] std::uint64_t bytes() const { return request.size() + 4 * sizeof(Waiter); }
  };
  struct Copy {
    std::uint32_t length = 0;
    Instant asked_at;
    Instant used_at;
    transfer::SharedBody body{};  // Null while it is being rebuilt.
    std::vector<Waiter> waiting{};
  };
  using Copies = std::map<Bytes, Copy>;  // By the encoded StripedFragment.

  // Drops the copies that have been unused the longest. False if that is not enough.
  [[nodiscard]] bool MakeRoomFor(std::uint64_t bytes);
  [[nodiscard]] io::ScratchPool::Lease Reply(const wire::DataRequest& request,
                                             const Copy& copy) const;
  void AnswerWaiting(Copy& copy);
  Copies::iterator Drop(Copies::iterator copy);
  void SweepLater();

  io::Loop& loop_;
  Means means_;
  Copies copies_;
  std::uint64_t bytes_ = 0;
  bool sweeping_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
