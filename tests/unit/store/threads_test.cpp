#include <gmock/gmock.h>

#include <latch>
#include <thread>

#include "base/codec.h"
#include "io/event_loop.h"
#include "sim/fakes/fake_directory.h"
#include "store/served.h"
#include "unit/store/fragments.h"

namespace sluice::store {
namespace {

using wire::DataOutcome;

constexpr std::uint64_t kGenerations = 4;

// What a data thread does: stores and reads fragments that others are dropping and evicting.
class Worker {
 public:
  Worker(Store& store, std::uint64_t seed) : store_(store), rng_(seed) {}

  void Step() {
    const FragmentId id = Id(1 + rng_.Below(kGenerations), rng_.Below(40));
    const std::uint32_t length = 1 + id.index * 1500;
    if (rng_.Percent(30)) {
      Insert(store_, id, length);
      return;
    }
    const ReadAnswer answer = Read({1, wire::ReadBlocks{id, 0, length}});
    if (answer.outcome != DataOutcome::kDone) return;
    Bytes body(BodyBytes(length));
    CopyOut(answer.body, body);
    EXPECT_TRUE(body == BodyOf(id, length));
    ++(answer.pin ? from_memory_ : from_scratch_);
  }

  [[nodiscard]] bool SawEnough() const { return from_memory_ > 1000 && from_scratch_ > 200; }

 private:
  ReadAnswer Read(const wire::DataRequest& request) {
    ReadService& reads = store_.served().reads;
    auto begun = reads.Begin(request, Encode(request), true);
    if (auto* answer = std::get_if<ReadAnswer>(&begun)) return std::move(*answer);
    const auto result = std::make_shared<std::optional<ReadAnswer>>();
    reads.Resume(std::get<ReadService::Deferred>(begun),
                 {loop_.get(), result, [&](ReadAnswer late) { result->emplace(std::move(late)); }});
    while (!*result) loop_->RunOnce(1s);
    return std::move(**result);
  }

  Store& store_;
  sim::Rng rng_;
  std::unique_ptr<io::EventLoop> loop_ = io::EventLoop::Create().value();
  int from_memory_ = 0;
  int from_scratch_ = 0;
};

TEST(StoreThreadsTest, ReadsAreRightWhileOthersStoreSpillTrimMoveAndDrop) {
  Bytes arena(3 * kMiB);
  sim::FakeDirectory flash(sim::FakeDirectory::Kind::kDirect);
  const auto flash_loop = io::EventLoop::Create().value();
  const auto store = Store::Open({arena, kOwner, &flash, flash_loop.get(), 32 * kMiB}).value();
  store->AllowFlashUpkeep();
  std::thread flash_thread([&] { flash_loop->Run(); });

  std::array workers{Worker(*store, 1), Worker(*store, 2), Worker(*store, 3)};
  std::latch finished(workers.size());
  std::vector<std::jthread> threads;
  threads.reserve(workers.size());
  for (Worker& worker : workers) {
    threads.emplace_back([&] {
      while (!worker.SawEnough()) worker.Step();
      finished.count_down();
    });
  }
  for (sim::Rng rng(4); !finished.try_wait(); std::this_thread::sleep_for(1ms)) {
    const auto any = [&] { return Generation{1 + rng.Below(kGenerations)}; };
    store->SetSpillOrder({any(), any()});
    store->Trim(any(), rng.Below(kMiB));
    store->GatherFreePages();
    if (rng.Percent(10)) store->Drop(any());
    EXPECT_THAT(store->TakeNews().damaged, testing::IsEmpty());
  }
  threads.clear();

  for (const Generation generation : store->Generations()) store->Drop(generation);
  while (store->Usage().flash_used > 0) std::this_thread::sleep_for(1ms);
  flash_loop->Stop();
  flash_thread.join();
  EXPECT_EQ(store->Usage().memory_used, 0);
  EXPECT_EQ(store->Usage().flash_errors, 0);
}

}  // namespace
}  // namespace sluice::store
