// The parts of a store that its data servers use.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include <boost/container/flat_set.hpp>

#include "io/scratch_pool.h"
#include "store/fragment_index.h"
#include "store/pace.h"
#include "store/precedence.h"
#include "store/read_service.h"

namespace sluice::store {

// The steps for which ranks have stored fragments. Those that repair stores are no sign of a rank.
class Arrivals {
 public:
  void Note(Generation generation) {
    const std::scoped_lock lock(mutex_);
    generations_.insert(generation);
  }
  [[nodiscard]] std::vector<Generation> Take() {
    const std::scoped_lock lock(mutex_);
    const auto taken = std::exchange(generations_, {});
    return {taken.begin(), taken.end()};
  }

 private:
  std::mutex mutex_;
  boost::container::flat_set<Generation> generations_;
};

// The puts of which a fragment is coming in slowly.
class Trickles {
 public:
  // For as long as the result lasts.
  [[nodiscard]] std::shared_ptr<const PutId> Note(PutId put) {
    auto noted = std::make_shared<const PutId>(put);
    const std::scoped_lock lock(mutex_);
    std::erase_if(puts_, [](const auto& each) { return each.expired(); });
    puts_.push_back(noted);
    return noted;
  }
  [[nodiscard]] bool Has(PutId put) {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(puts_, [&](const auto& each) {
      const auto noted = each.lock();
      return noted && *noted == put;
    });
  }

 private:
  std::mutex mutex_;
  std::vector<std::weak_ptr<const PutId>> puts_;
};

struct Served {
  // A pool for payload that passes through one data thread, with room for a fragment of the usual
  // size. Most has moved on moments later, so the same bytes serve again while they are in that
  // core's cache, where a pool that threads share pulls them from one core to another. Null once
  // the store's memory for these is spent.
  [[nodiscard]] std::unique_ptr<io::ScratchPool> TakeThreadScratch() {
    constexpr std::uint64_t kBytes = kLocalScratchBytes / 2;
    static_assert(kBytes >= BodyBytes(256 * kKiB));
    if (thread_pools++ >= 2 * servers_with_scratch) return nullptr;
    return std::make_unique<io::ScratchPool>(kBytes);
  }

  // It reads first, so that the data threads do not take the flag from each other's caches.
  void NoteRank() {
    if (!served_ranks.load(std::memory_order_relaxed)) served_ranks = true;
  }

  FragmentIndex& index;
  ReadService reads;
  const std::size_t servers_with_scratch;
  // Makes a read of the node that holds the fragment, and calls back on any thread with the reply's
  // body, or with null. To be set before any connection is served.
  using OnBody = std::function<void(io::ScratchPool::Lease)>;
  std::function<void(wire::DataRequest, OnBody)> stand_in{};
  // Likewise, for a wire::AskDirectory.
  std::function<void(Bytes question, OnBody)> directory{};
  std::function<void(const wire::RebuildFragment&, OnBody)> rebuild{};  // Likewise.
  std::atomic<std::size_t> thread_pools = 0;
  std::atomic<std::uint64_t> received_bytes = 0;
  std::atomic<std::uint64_t> sent_bytes = 0;
  std::atomic<bool> served_ranks = false;  // Since the last StoreNews.
  Arrivals arrivals{};
  Trickles trickles{};
  Precedence precedence{};
  Paces paces{};
};

}  // namespace sluice::store
