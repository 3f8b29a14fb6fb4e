#include "store/store.h"

#include "store/arena_check.h"
#include "store/loan.h"
#include "store/served.h"

namespace sluice::store {
namespace {

class TieredStore final : public Store {
 public:
  explicit TieredStore(const StoreOptions& options)
      : index_(std::make_shared<FragmentIndex>(options.arena, options.owner,
                                               options.least_index_bytes)),
        arena_loops_(options.arena_loops.begin(), options.arena_loops.end()),
        check_(*index_, options.arena.size()),
        loan_(*index_, options.arena_pages, options.arena_loops),
        flash_(options.flash != nullptr ? std::make_unique<FlashTier>(options, *index_) : nullptr),
        served_{*index_, ReadService(*index_, flash_.get()), options.servers_with_scratch} {
    if (flash_) index_->OnFlashWork([this] { flash_->Wake(); });
    index_->OnShortOfRoom([this] { return loan_.TakeBackMore(); });
  }

  Status Recover() {
    const Status recovered = index_->Recover().and_then([this] { return loan_.Resume(); });
    return (recovered && flash_ ? flash_->Recover() : recovered).map([&] {
      check_.Start(arena_loops_, FragmentIndex::Which::kUnverified);
    });
  }

  bool Insert(const FragmentId& id, std::uint32_t length, ByteView body) override {
    Check(IsFragmentLength(length) && body.size() == BodyBytes(length), "a whole fragment");
    auto [state, room] = index_->Reserve(id, length);
    if (room) state = index_->Commit(id, std::move(*room), body);
    return state == Storing::kHeld;
  }

  std::vector<Generation> Generations() const override { return index_->Generations(); }
  std::size_t Count(Generation generation) const override { return index_->Count(generation); }
  bool AnyOnFlash(Generation generation) const override { return index_->AnyOnFlash(generation); }
  Walked Walk(Generation generation, WalkCursor& cursor, std::size_t most,
              const FragmentVisitor& visit) const override {
    return index_->Walk(generation, cursor, most, visit);
  }
  std::optional<HeldFragment> Describe(const FragmentId& id) const override {
    return index_->Describe(id);
  }
  bool Scanning(Generation generation) const override { return index_->Scanning(generation); }
  StoreNews TakeNews() override {
    const bool hung = flash_ && flash_->WatchForHang();
    if (!check_.running() && index_->TakeSignOfBadMemory())
      check_.Start(arena_loops_, FragmentIndex::Which::kAll);
    // Asked first, so that the end of a check is never seen without the damage that it found.
    const bool suspect = flash_ && flash_->Suspect();
    const bool verifying = check_.running();
    const std::uint64_t damaged_files = flash_ ? flash_->damaged_files() : 0;
    StoreNews news = index_->TakeNews();
    news.damaged_files = damaged_files;
    news.verifying = verifying;
    news.directory_bytes = for_directories_;
    news.served_ranks = served_.served_ranks.exchange(false);
    news.flash_suspect = suspect;
    news.flash_hung = hung;
    news.flash_blocked = !flash_ || flash_->Blocked();
    if (flash_) news.flash_error = flash_->TakeError();
    return news;
  }

  NodeUsage Usage() const override {
    NodeUsage usage = index_->MemoryUsage();
    usage.memory_capacity += loan_.ReturningBytes();
    usage.received_bytes = served_.received_bytes;
    usage.sent_bytes = served_.sent_bytes;
    if (flash_) flash_->AddUsage(usage);
    return usage;
  }

  std::optional<FlashSpeed> flash_speed() const override {
    return flash_ ? flash_->speed() : std::nullopt;
  }

  void Drop(Generation generation) override { index_->Drop(generation); }
  void Drop(const FragmentId& id) override { index_->Drop(id); }
  void SetSpillOrder(std::vector<Generation> generations) override {
    index_->SetSpillOrder(std::move(generations));
  }
  void HurrySpills(bool hurry) override {
    if (flash_) flash_->HurrySpills(hurry);
  }
  void AllowFlashUpkeep() override {
    if (flash_) flash_->AllowUpkeep();
  }
  void GiveUpMissingFlash() override {
    if (flash_) flash_->GiveUpMissing();
  }
  void RemoveDamagedFiles(std::uint64_t first_so_many) override {
    if (flash_) flash_->RemoveDamaged(first_so_many);
  }
  void SetUnseenThrough(std::optional<Generation> newest) override {
    index_->SetUnseenThrough(newest);
  }
  void LeaveDiskRoom(std::uint64_t bytes) override {
    if (flash_) flash_->LeaveDiskRoom(bytes);
  }
  void Trim(Generation generation, std::uint64_t resident_bytes) override {
    if (flash_ && flash_->Suspect()) return flash_->TrimOnceChecked(generation, resident_bytes);
    index_->Trim(generation, resident_bytes);
  }
  void Trim(const FragmentId& id) override { index_->Trim(id); }
  std::uint64_t LendToLedger(std::uint64_t arena_bytes, std::uint64_t index_bytes) override {
    index_->AllowHeap(index_bytes);
    for_ledger_ = arena_bytes;
    return loan_.Set(arena_bytes + for_directories_);
  }
  void LendAtOnce(std::uint64_t arena_bytes) override {
    loan_.RaiseTo(arena_bytes + for_directories_);
  }
  void LendToDirectories(std::uint64_t arena_bytes) override {
    if (for_directories_.exchange(arena_bytes) < arena_bytes) LendAtOnce(for_ledger_);
  }
  bool GatherFreePages() override { return index_->GatherFreePages(); }

  void ExpectReads(std::vector<FragmentId> fragments) override {
    if (flash_) flash_->ExpectReads(std::move(fragments));
  }

  Served& served() override { return served_; }

 private:
  std::shared_ptr<FragmentIndex> index_;  // Shared with pins.
  std::vector<io::Loop*> arena_loops_;
  ArenaCheck check_;
  Loan loan_;
  std::atomic<std::uint64_t> for_ledger_ = 0;
  std::atomic<std::uint64_t> for_directories_ = 0;
  std::unique_ptr<FlashTier> flash_;
  Served served_;  // Destroyed first: reads that wait for scratch refer to the flash tier.
};

}  // namespace

Result<std::unique_ptr<Store>> Store::Open(const StoreOptions& options) {
  Check(options.flash == nullptr || options.flash_loop != nullptr, "flash comes with its loop");
  auto store = std::make_unique<TieredStore>(options);
  if (Status recovered = store->Recover(); !recovered) return Fail(recovered.error());
  store->TakeNews();  // What was already there is no news.
  return store;
}

void Store::Walk(Generation generation, const FragmentVisitor& visit) const {
  WalkCursor start;
  Walk(generation, start, std::numeric_limits<std::size_t>::max(), visit);
}

std::vector<HeldFragment> Store::Inventory(Generation generation) const {
  std::vector<HeldFragment> held;
  Walk(generation, [&](const HeldFragment& fragment) { held.push_back(fragment); });
  return held;
}

std::uint64_t Store::Capacity(std::uint64_t arena_bytes) {
  return Arena::GranulesIn(arena_bytes) * kArenaGranuleBytes;
}

}  // namespace sluice::store
