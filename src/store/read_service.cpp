#include "store/read_service.h"

#include "base/codec.h"

namespace sluice::store {
namespace {

using wire::DataOutcome;

// The most that one read needs: the largest reply, and a scattered record joined up.
constexpr std::uint64_t kMemoryScratchBytes = 2 * wire::kMaxDataBodyBytes;
constexpr std::uint64_t kFlashScratchBytes =
    kScratchBytes - kMemoryScratchBytes - SegmentFiles::kHeapBytes;
static_assert(kFlashScratchBytes >= 2 * wire::kMaxDataBodyBytes);

// Reads that would wait beyond this are answered kFailed, and so tried again later.
constexpr std::uint64_t kMaxDeferredBytes = 4 * kMiB;

std::uint64_t ScratchBytes(const ReplyPlan& plan, const RecordPin& pin) {
  return plan.reply_bytes() + (pin.scattered() ? BodyBytes(plan.length) : 0);
}

ReadAnswer InPlace(const ReplyPlan& plan, RecordPin pin) {
  const BlockRange blocks = plan.blocks;
  Spans body = pin.Body(blocks.begin, blocks.bytes());
  const Spans sums = pin.Body(blocks.SumsOffset(plan.length), ChecksumBytes(blocks.bytes()));
  body.insert(body.end(), sums.begin(), sums.end());
  return {.body = std::move(body), .pin = std::move(pin)};
}

ReadAnswer InScratch(const wire::DataRequest& request, const ReplyPlan& plan, ByteView body,
                     io::ScratchPool::Lease scratch) {
  if (plan.reply_bytes() == 0) return {};
  const ByteSpan reply = scratch->first(plan.reply_bytes());
  if (!BuildReply(request, plan, body, reply))
    return {.outcome = DataOutcome::kFailed, .scratch = std::move(scratch)};
  return {.body = {reply}, .scratch = std::move(scratch)};
}

// The reader asks for each fragment alone after a failure, and that deals with its cause.
ReadAnswer FromSeveral(FragmentIndex& index, const wire::ReadSelection& read, const ReplyPlan& plan,
                       io::ScratchPool::Lease scratch) {
  std::optional<RecordPin> held;
  const FindBody find_body = [&](const FragmentId& id) -> std::pair<std::uint32_t, ByteView> {
    auto [copies, pin] = index.Find(id);
    if (!pin || pin->scattered()) return {};
    return {copies.length, held.emplace(std::move(*pin)).Body().front()};
  };
  const ByteSpan reply = scratch->first(plan.reply_bytes());
  if (!BuildJointReply(read, find_body, reply)) return {DataOutcome::kFailed};
  return {.body = {reply}, .scratch = std::move(scratch)};
}

// Runs `answer` on the caller's loop, if the caller is still there.
template <class Answerer>
void Complete(ReadService::Caller caller, Answerer answer) {
  io::Loop& loop = *caller.loop;
  loop.Post([caller = std::move(caller), answer = std::move(answer)]() mutable {
    if (!caller.alive.expired()) caller.done(answer());
  });
}

void CompleteWith(ReadService::Caller caller, ReadAnswer answer) {
  Complete(std::move(caller),
           [held = std::make_shared<ReadAnswer>(std::move(answer))] { return std::move(*held); });
}

}  // namespace

DeferredRead::DeferredRead(ByteView head, const FragmentId& id, const ReplyPlan& plan,
                           std::shared_ptr<Total> total_bytes)
    : head_(head.begin(), head.end()), id_(id), plan_(plan), total_bytes_(std::move(total_bytes)) {
  *total_bytes_ += HeapBytes();
}

wire::DataRequest DeferredRead::Request() const { return Decode<wire::DataRequest>(head_).value(); }

std::uint64_t DeferredRead::HeapBytes() const {
  constexpr std::uint64_t kQueueEntryBytes = 384;
  return sizeof(*this) + head_.size() + kQueueEntryBytes;
}

ReadService::ReadService(FragmentIndex& index, FlashTier* flash)
    : index_(index),
      flash_(flash),
      memory_scratch_(kMemoryScratchBytes),
      flash_scratch_(kFlashScratchBytes) {}

std::variant<ReadAnswer, ReadService::Deferred> ReadService::Begin(const wire::DataRequest& request,
                                                                   ByteView head,
                                                                   bool may_take_scratch,
                                                                   io::ScratchPool* local) {
  const FragmentId& id = *FragmentToRead(request);
  auto [copies, pin] = index_.Find(id);
  if (!copies.held()) {
    if (flash_ == nullptr || !flash_->MayBeAbsent(id.generation)) return NoCopy(id);
    return Defer(head, id, ReplyPlan());
  }
  const std::optional<ReplyPlan> plan = PlanReply(request, copies.length);
  if (!plan) return ReadAnswer{DataOutcome::kInvalid};

  if (pin && std::holds_alternative<wire::ReadBlocks>(request.what)) {
    return InPlace(*plan, std::move(*pin));
  }
  if (pin && may_take_scratch) {
    const std::uint64_t bytes = ScratchBytes(*plan, *pin);
    io::ScratchPool::Lease scratch = local != nullptr ? local->TryTake(bytes) : nullptr;
    if (!scratch) scratch = memory_scratch_.TryTake(bytes);
    if (scratch) return FromMemory(request, *plan, *pin, std::move(scratch));
  }
  return Defer(head, id, *plan);
}

std::variant<ReadAnswer, ReadService::Deferred> ReadService::Defer(ByteView head,
                                                                   const FragmentId& id,
                                                                   const ReplyPlan& plan) {
  if (*deferred_bytes_ > kMaxDeferredBytes) return ReadAnswer{DataOutcome::kFailed};
  return std::make_shared<const DeferredRead>(head, id, plan, deferred_bytes_);
}

void ReadService::Resume(Deferred read, Caller caller) {
  auto [copies, pin] = index_.Find(read->id());
  if (copies.length != read->plan().length || (read->plan().joint && !pin)) {
    CompleteWith(std::move(caller), NoCopy(read->id()));
  } else if (pin) {
    ResumeFromMemory(std::move(read), std::move(caller), std::move(*pin));
  } else if (std::optional<ReadAnswer> cached = FromCache(*read, copies)) {
    CompleteWith(std::move(caller), std::move(*cached));
  } else {
    ResumeFromFlash(read, std::move(caller), nullptr);
  }
}

bool ReadService::ShortOfScratch() const {
  return memory_scratch_.HasWaiters() || flash_scratch_.HasWaiters();
}

// Readers take kAbsent as evidence of loss, so any doubt gives kFailed.
ReadAnswer ReadService::NoCopy(const FragmentId& id) const {
  if (index_.ProvablyAbsent(id)) return {DataOutcome::kAbsent};
  if (flash_ != nullptr) flash_->RecoverSoon(id.generation);
  return {DataOutcome::kFailed};
}

ReadAnswer ReadService::FromMemory(const wire::DataRequest& request, const ReplyPlan& plan,
                                   const RecordPin& pin, io::ScratchPool::Lease scratch) {
  if (plan.joint) {
    return FromSeveral(index_, std::get<wire::ReadSelection>(request.what), plan,
                       std::move(scratch));
  }
  const Spans spans = pin.Body();
  ByteView body = spans.front();
  if (pin.scattered()) {
    const ByteSpan joined = scratch->subspan(plan.reply_bytes());
    CopyOut(spans, joined);
    body = joined;
  }
  if (TouchedBlocksMatch(request, plan, body)) {
    return InScratch(request, plan, body, std::move(scratch));
  }
  const FragmentId& id = *FragmentToRead(request);
  index_.DiscardFromMemory(id, pin);
  return NoCopy(id);
}

// This spares the flash loop, which may be waiting for the device. That loop deals with the rest:
// a copy that is scattered or damaged, and a wait for scratch.
std::optional<ReadAnswer> ReadService::FromCache(const DeferredRead& read, const Copies& copies) {
  std::optional<ReadAnswer> answer;
  const auto reply_from = [&](const Spans& body) {
    if (body.size() > 1) return false;
    io::ScratchPool::Lease scratch = flash_scratch_.TryTake(read.plan().reply_bytes());
    const wire::DataRequest request = read.Request();
    if (!scratch || !TouchedBlocksMatch(request, read.plan(), body.front())) return false;
    answer.emplace(InScratch(request, read.plan(), body.front(), std::move(scratch)));
    return true;
  };
  if (!index_.LookAtCached(copies, reply_from)) return std::nullopt;
  index_.NoteServed(copies, read.plan().data_bytes);
  flash_->NoteCacheHit();
  return answer;
}

void ReadService::ResumeFromMemory(Deferred read, Caller caller, RecordPin pin) {
  const std::uint64_t bytes = ScratchBytes(read->plan(), pin);
  memory_scratch_.Take(bytes, [this, read = std::move(read), caller = std::move(caller),
                               pin = std::make_shared<const RecordPin>(std::move(pin))](
                                  io::ScratchPool::Lease scratch) {
    Complete(caller, [this, read, pin, scratch = std::move(scratch)]() mutable {
      return FromMemory(read->Request(), read->plan(), *pin, std::move(scratch));
    });
  });
}

// Scratch is taken only when the read's turn comes, or the order would be that of the pool's queue.
void ReadService::ResumeFromFlash(const Deferred& read, Caller caller,
                                  io::ScratchPool::Lease scratch) {
  FlashTier::Reader reader;
  reader.read = std::bind_front(&ReadService::FromFlash, this, read, caller, scratch);
  // Scratch that was given back here would be granted to the next read, and so on down the stack.
  reader.give_up = [caller = std::move(caller), scratch = std::move(scratch)] {
    CompleteWith(caller, {.outcome = DataOutcome::kFailed, .scratch = scratch});
  };
  flash_->Enqueue(read->id(), read->plan(), std::move(reader));
}

io::Task ReadService::FromFlash(const Deferred& read, const Caller& caller,
                                io::ScratchPool::Lease scratch, SegmentFiles& files) {
  if (caller.alive.expired()) return nullptr;
  const std::uint64_t bytes = read->plan().reply_bytes();
  if (!scratch) scratch = flash_scratch_.TryTake(bytes);
  if (!scratch) {
    return [=, this] {
      flash_scratch_.Take(bytes,
                          std::bind_front(&ReadService::ResumeFromFlash, this, read, caller));
    };
  }
  return [=, this, body = files.Read(read->id(), read->plan())] {
    CompleteWith(caller, body ? InScratch(read->Request(), read->plan(), *body, scratch)
                              : NoCopy(read->id()));
  };
}

}  // namespace sluice::store
