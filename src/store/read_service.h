// Answers reads from the arena or from flash, in bounded memory.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <variant>

#include "io/scratch_pool.h"
#include "store/flash/flash_tier.h"
#include "store/reply_plan.h"

namespace sluice::store {

struct ReadAnswer {
  wire::DataOutcome outcome = wire::DataOutcome::kDone;
  Spans body{};
  // One of these keeps the body alive.
  std::optional<RecordPin> pin{};
  io::ScratchPool::Lease scratch{};
};

// A valid read that has to wait. It stays encoded, which is up to 30 times smaller.
class DeferredRead {
 public:
  using Total = std::atomic<std::uint64_t>;

  DeferredRead(ByteView head, const FragmentId& id, const ReplyPlan& plan,
               std::shared_ptr<Total> total_bytes);
  DeferredRead(const DeferredRead&) = delete;
  DeferredRead& operator=(const DeferredRead&) = delete;
  ~DeferredRead() { *total_bytes_ -= HeapBytes(); }

  [[nodiscard]] wire::DataRequest Request() const;
  [[nodiscard]] const FragmentId& id() const { return id_; }
  [[nodiscard]] const ReplyPlan& plan() const { return plan_; }

 private:
  [[nodiscard]] std::uint64_t HeapBytes() const;

  Bytes head_;
  FragmentId id_;
  ReplyPlan plan_;
  std::shared_ptr<Total> total_bytes_;
};

// Thread-safe.
class ReadService {
 public:
  using Deferred = std::shared_ptr<const DeferredRead>;
  struct Caller {
    io::Loop* loop = nullptr;
    std::weak_ptr<const void> alive;       // Once it expires, on `loop`, the read is abandoned.
    std::function<void(ReadAnswer)> done;  // Called on `loop`, never from inside Resume.
  };

  ReadService(FragmentIndex& index, FlashTier* flash);

  // `request` is a read, decoded from `head`. Never waits, and takes scratch only if allowed:
  // from `local`, if there is one and it has room.
  [[nodiscard]] std::variant<ReadAnswer, Deferred> Begin(const wire::DataRequest& request,
                                                         ByteView head, bool may_take_scratch,
                                                         io::ScratchPool* local = nullptr);
  void Resume(Deferred read, Caller caller);

  // For a reply that comes from another node, and may be kept a while. Null if there is no room.
  [[nodiscard]] io::ScratchPool::Lease TryTakeScratch(std::uint64_t bytes) {
    return flash_scratch_.TryTake(bytes);
  }
  [[nodiscard]] bool ShortOfScratch() const;

 private:
  [[nodiscard]] std::variant<ReadAnswer, Deferred> Defer(ByteView head, const FragmentId& id,
                                                         const ReplyPlan& plan);
  [[nodiscard]] ReadAnswer NoCopy(const FragmentId& id) const;
  [[nodiscard]] ReadAnswer FromMemory(const wire::DataRequest& request, const ReplyPlan& plan,
                                      const RecordPin& pin, io::ScratchPool::Lease scratch);
  [[nodiscard]] std::optional<ReadAnswer> FromCache(const DeferredRead& read, const Copies& copies);
  void ResumeFromMemory(Deferred read, Caller caller, RecordPin pin);
  void ResumeFromFlash(const Deferred& read, Caller caller, io::ScratchPool::Lease scratch);
  // As FlashTier::Reader::read.
  [[nodiscard]] io::Task FromFlash(const Deferred& read, const Caller& caller,
                                   io::ScratchPool::Lease scratch, SegmentFiles& files);

  FragmentIndex& index_;
  FlashTier* flash_;
  // Two pools, so that reads queued for a slow device hold up no read from memory.
  io::ScratchPool memory_scratch_;
  io::ScratchPool flash_scratch_;
  std::shared_ptr<DeferredRead::Total> deferred_bytes_ = std::make_shared<DeferredRead::Total>(0);
};

}  // namespace sluice::store
