#include "node/upkeep/keeper.h"

#include <spdlog/spdlog.h>

namespace sluice::node {
namespace {

// Between two turns of a long job, which so leaves the thread to calls for most of the time.
constexpr Duration kPauseBetweenTurns = 4ms;

}  // namespace

Keeper::Keeper(const Self& self, const core::State& state, store::Store& store, Proposer& proposer,
               Repairer& repairer, std::function<bool()> trusts_replica)
    : self_(self),
      state_(state),
      steps_(state),
      store_(store),
      proposer_(proposer),
      repairer_(repairer),
      trusts_replica_(std::move(trusts_replica)),
      room_(self, state, store, proposer),
      spills_(self, state, store, proposer, repairer),
      prefetch_(self, steps_, store),
      mover_(self, state, store, proposer, Rechecker()),
      way_maker_(self, state),
      shedder_(self, proposer, way_maker_, Rechecker()),
      strays_(self, proposer, store.served().trickles),
      unclaimed_(state, store, self.upkeep.fragments_a_turn),
      witness_(state, proposer),
      write_offs_(self, state, proposer, Rechecker()),
      helpers_(self, state),
      rebuilds_(self, state, repairer, room_, mover_, write_offs_, helpers_,
                std::bind_front(&Keeper::OnRebuildEnded, this)),
      planner_(self, state, store, helpers_, write_offs_, rebuilds_, Rechecker()),
      catalogs_(self, state, proposer),
      auditor_(self, state, store,
               {room_, helpers_, rebuilds_, spills_, mover_, shedder_, strays_, write_offs_,
                planner_, catalogs_}) {}

std::function<void(Generation)> Keeper::Rechecker() {
  return [this](Generation generation) { auditor_.Recheck(generation); };
}

void Keeper::OnChanges(const core::Changes& changes) {
  if (!Enrolled()) return;
  const core::Node& own = state_.nodes[self_.id()];
  if (changes.nodes) StartOver(own.dead || own.recovering);
  strays_.OnChanges(changes);
  for (const Generation generation : changes.steps) {
    if (const core::StagedStep* staged = steps_.Find(generation)) {
      auditor_.Recheck(generation);
      prefetch_.Look(*staged);
    } else if (unclaimed_.KeepEnded(generation)) {
      repairer_.Trim(generation, 0);
      ForgetWork(generation);
    } else {
      Forget(generation);
    }
  }
  if (changes.on_disk) {
    for (const Generation ended : unclaimed_.GiveUp()) Forget(ended);
  }
  for (const Generation generation : changes.evicted) Evict(*steps_.Find(generation));
  if (room_.LoanHasChanged()) room_.Lend();
}

// Until the node has joined, its ledger may be an old one, with a smaller loan than it will have.
void Keeper::ExpectLoan(std::uint64_t bytes) {
  if (!Enrolled()) store_.LendAtOnce(bytes);
}

// Their files are left to the audit.
void Keeper::LendEndedSteps(const core::LiveSteps& live) {
  if (live.lent_bytes == 0 || !trusts_replica_()) return;
  for (const Generation generation : store_.Generations()) {
    if (room_.UsedBytes() + live.lent_bytes <= self_.info.memory_bytes / 8 * 7) break;
    if (live.HasEnded(generation)) unclaimed_.TakeOutOfMemory(generation);
  }
  store_.LendAtOnce(live.lent_bytes);
}

void Keeper::RecheckAll() { StartOver(true); }

void Keeper::StartOver(bool doubt) {
  audited_ = false;
  write_offs_.DoubtAll();
  for (const Generation generation : store_.Generations()) auditor_.StartOver(generation);
  for (const Generation generation : steps_.Generations()) {
    auditor_.StartOver(generation);
    if (doubt) auditor_.Doubt(generation);
    planner_.StartOver(*steps_.Find(generation));
  }
}

void Keeper::TakeTurn(Auditor::Turn turn) {
  if (!Enrolled() || !trusts_replica_() || !witness_.Testify()) return;
  if (witness_.LeftoversAreForgotten()) DropLeftovers();
  store_.AllowFlashUpkeep();
  room_.Lend();
  const store::StoreNews news = store_.TakeNews();
  Hear(news);
  Log(news);
  rebuilds_.AllowRetries();

  for (const Generation freed : auditor_.TakeTurn(flash_, turn)) {
    unclaimed_.KeepFound(freed) ? ForgetWork(freed) : Forget(freed);
  }
  for (const Generation generation : unclaimed_.GiveUp()) Forget(generation);
  unclaimed_.TakeTurn();
  prefetch_.TakeTurn();
  audited_ = true;
  const bool lacks = auditor_.AnyLack();
  shedder_.Note(news.flash_blocked, lacks && room_.Full());
  helpers_.NoteLack(lacks ? auditor_.MissingBytes() : 0);
  for (const Generation shed : way_maker_.Tend(planner_.HomelessBytes())) auditor_.Recheck(shed);

  gathering_ = (gathering_ || news.splintered_bytes >= room_.LeastSplintersReported()) &&
               steps_.LoanIsWanted() && store_.GatherFreePages();
  spills_.Order();
  planner_.BeginTurn();
  StartRebuilds();
  catalogs_.Ask();
  room_.Report({spills_.UncountedBytes() + news.directory_bytes,
                lacks || (room_.Full() && planner_.SeeksOwn()), news.splintered_bytes});
  RemoveDamagedFiles(news.damaged_files);
}

// Only once all that they held has been freed or rebuilt.
void Keeper::RemoveDamagedFiles(std::uint64_t first_so_many) {
  const auto is_lost = [this](Generation generation) {
    return steps_.Find(generation)->storage.lost;
  };
  if (first_so_many == damaged_files_removed_ || !Sound() ||
      std::ranges::any_of(steps_.Generations(), is_lost))
    return;
  store_.RemoveDamagedFiles(damaged_files_removed_ = first_so_many);
}

// Only the ledger orders spills, so it has heard of all that are its own.
void Keeper::DropLeftovers() {
  for (const Generation generation : store_.Generations()) {
    if (!steps_.HeardOf(generation) && store_.AnyOnFlash(generation)) Forget(generation);
  }
}

void Keeper::StartRebuilds() {
  planner_.StartRebuilds();
  if (!auditor_.WantsAnotherTurn() && !planner_.WantsAnotherTurn() &&
      !unclaimed_.WantsAnotherTurn() && !prefetch_.WantsAnotherTurn() && !gathering_) {
    return;
  }
  extra_turn_.HoldFor(kPauseBetweenTurns);
  extra_turn_.Soon();
}

void Keeper::Hear(const store::StoreNews& news) {
  for (const Generation generation : news.written) auditor_.Watch(generation);
  for (const Generation generation : news.spilled) auditor_.Recount(generation);
  for (const Generation generation : news.damaged) auditor_.Doubt(generation);
  if (news.refused) room_.NoteRefusal();
  repairer_.Follow(news.served_ranks);
  verifying_ = news.verifying;
  flash_suspect_ = news.flash_suspect && !news.flash_hung;
  const Auditor::Flash flash{news.unread_through, news.flash_hung};
  if (std::exchange(flash_, flash).hung != flash.hung) RecheckAll();
}

void Keeper::Log(const store::StoreNews& news) {
  const Instant now = self_.loop.Now();
  if (news.flash_error && flash_warnings_.Due(now, kWarningPeriod)) {
    spdlog::warn("flash is full or failing: {}", news.flash_error->message);
  }
  if (news.flash_hung && flash_warnings_.Due(now, kWarningPeriod)) {
    spdlog::warn("flash hangs, so what it holds will be rebuilt from parity");
  }
  if (!news.damaged.empty() && warnings_.Due(now, kWarningPeriod)) {
    spdlog::warn("a damaged fragment will be rebuilt from parity{}",
                 news.flash_suspect ? ", and all of this node's flash is being checked" : "");
  }
}

bool Keeper::Whole() const {
  return audited_ && !verifying_ && !auditor_.AnyDoubt() && !auditor_.AnyLack();
}

bool Keeper::Sound() const {
  return Whole() && !flash_suspect_ && !auditor_.AnyUnsound() && planner_.IdleButForRacks();
}

bool Keeper::DoubtsFlash() const { return flash_suspect_ || auditor_.AnyMisrecorded(); }

bool Keeper::Enrolled() const { return state_.FindNode(self_.receipt()) != nullptr; }

void Keeper::Forget(Generation generation) {
  repairer_.Drop(generation);
  ForgetWork(generation);
}

void Keeper::ForgetWork(Generation generation) {
  auditor_.Forget(generation);
  rebuilds_.Forget(generation);
  planner_.Forget(generation);
  spills_.Forget(generation);
  write_offs_.Forget(generation);
  prefetch_.Forget(generation);
  mover_.Forget(generation);
  strays_.Forget(generation);
  catalogs_.SetNeeded(generation, false);
}

void Keeper::Evict(const core::StagedStep& staged) {
  Check(staged.MayLeaveMemory(), "a step that is being filled or read is never evicted");
  spills_.Evict(staged);
  auditor_.Recheck(staged.generation);  // Flash may have lost a copy since the spill was reported.
}

void Keeper::OnRebuildEnded(Generation generation, bool rebuilt) {
  if (rebuilt) shedder_.NoteRebuilt();
  rebuilt ? auditor_.Recount(generation) : auditor_.Recheck(generation);
  if (trusts_replica_()) StartRebuilds();
}

}  // namespace sluice::node
