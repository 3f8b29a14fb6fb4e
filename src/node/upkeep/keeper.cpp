#include "node/upkeep/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/steps/moves.h"

namespace sluice::node {
namespace {

// An audit walks all that a node holds of a step, so a filling step is audited the less often, the
// more of it there is. This gives audits about 1% of the thread.
constexpr Duration kRestPerFragment = 25us;
// A few milliseconds' work. A step with more fragments here is dropped on the repairer's thread.
constexpr std::size_t kDroppedAtOnce = 16384;
// While a lost node's fragments move, every step changes with every entry. This gives their audits
// about a tenth of the thread between them.
constexpr Duration kRestPerMove = 3us;
constexpr Duration kLongestRepairRest = 2500ms;

}  // namespace

Keeper::Keeper(const Self& self, const core::State& state, store::Store& store,
               const Feed& /*feed*/, Proposer& proposer, Repairer& repairer)
    : self_(self),
      state_(state),
      steps_(state),
      store_(store),
      repairer_(repairer),
      room_(self, state, store, proposer),
      spills_(self, state, store, proposer),
      foresight_(self, steps_, store),
      mover_(self, state, store, proposer, Rechecker()),
      shedder_(self, proposer, Rechecker()),
      strays_(self, proposer),
      unclaimed_(state, store),
      write_offs_(self, state, proposer, Rechecker()),
      rebuilds_(self, state, repairer, room_, mover_, write_offs_,
                std::bind_front(&Keeper::OnRebuildEnded, this)),
      planner_(self, state, room_, write_offs_, rebuilds_),
      catalogs_(self, state, proposer) {}

std::function<void(Generation)> Keeper::Rechecker() {
  return [this](Generation generation) { Recheck(generation); };
}

void Keeper::OnChanges(const core::Changes& changes) {
  if (!Enrolled()) return;
  if (changes.nodes) RecheckAll();
  strays_.OnChanges(changes);
  for (const Generation generation : changes.buffers) {
    if (const core::Buffer* buffer = steps_.Find(generation)) {
      Recheck(generation);
      foresight_.Look(*buffer);
    } else if (unclaimed_.FreeMayBeUndone(generation) && unclaimed_.Keep(generation)) {
      ForgetWork(generation);
    } else {
      Forget(generation);
    }
  }
  for (const Generation generation : changes.evicted) Evict(*steps_.Find(generation));
  if (room_.LoanHasChanged()) room_.Lend();
}

// Until the node has joined, its ledger may be an old one, with a smaller loan than it will have.
void Keeper::ExpectLoan(std::uint64_t bytes) {
  if (!Enrolled()) store_.LendAtOnce(bytes);
}

void Keeper::RecheckAll() {
  audited_ = false;
  write_offs_.DoubtAll();
  for (const Generation generation : store_.Generations()) Recheck(generation);
  for (const Generation generation : steps_.Generations()) {
    Recheck(generation).repairs_until = {};
    planner_.CheckPlacements(generation);
  }
}

Keeper::Work& Keeper::Recheck(Generation generation) {
  Work& work = work_[generation];
  work.rests_until = {};
  return work;
}

void Keeper::Audit() {
  if (!Enrolled()) return;
  room_.Lend();
  const Instant now = self_.loop.Now();
  const store::StoreNews news = store_.TakeNews();
  for (const Generation generation : news.written) work_.try_emplace(generation);
  for (const auto* list : {&news.spilled, &news.damaged}) {
    for (const Generation generation : *list) Recheck(generation);
  }
  if (news.refused) room_.NoteRefusal();
  Log(news);
  verifying_ = news.verifying;
  const Flash flash{news.unread_through, news.flash_suspect && !news.flash_hung, news.flash_hung};
  if (std::exchange(flash_, flash).hung != flash.hung) RecheckAll();
  rebuilds_.AllowRetries();

  for (auto entry = work_.begin(); entry != work_.end();) {
    const auto current = entry++;
    if (const core::Buffer* buffer = steps_.Find(current->first)) {
      Work& work = current->second;
      const bool due = now >= std::max(work.rests_until, work.repairs_until);
      if (!due || Audit(*buffer, work)) continue;
      planner_.Forget(current->first);
      work_.erase(current);
    } else if (steps_.HeardOf(current->first)) {
      unclaimed_.Keep(current->first) ? ForgetWork(current->first) : Forget(current->first);
    }
  }
  const bool stays_full = unclaimed_.NoteFlash(news.flash_full, now);
  const bool needs_room = news.index_full || (stays_full && spills_.AreAwaited());
  for (const Generation generation : unclaimed_.GiveUp(needs_room)) Forget(generation);
  audited_ = true;
  shedder_.Note(news.flash_blocked, Lacks() && room_.Full());

  spills_.Order();
  planner_.Queue();
  planner_.StartRebuilds();
  catalogs_.Ask();
  room_.Report({spills_.UncountedBytes(), Lacks() || (room_.Full() && planner_.Seeks())});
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

bool Keeper::Sound() const {
  return audited_ && !verifying_ && !flash_.suspect &&
         std::ranges::all_of(std::views::values(work_), &Work::sound);
}

bool Keeper::Whole() const { return audited_ && !verifying_ && !Lacks(); }

bool Keeper::Lacks() const {
  const auto lacks = [](const Work& work) { return work.lacking || work.taking_back; };
  return std::ranges::any_of(std::views::values(work_), lacks);
}

bool Keeper::DoubtsFlash() const {
  return flash_.suspect || std::ranges::any_of(std::views::values(work_), &Work::misrecorded);
}

bool Keeper::Enrolled() const { return state_.FindNode(self_.receipt()) != nullptr; }

void Keeper::Forget(Generation generation) {
  store_.Count(generation) > kDroppedAtOnce ? repairer_.Drop(generation) : store_.Drop(generation);
  ForgetWork(generation);
}

void Keeper::ForgetWork(Generation generation) {
  work_.erase(generation);
  rebuilds_.Forget(generation);
  planner_.Forget(generation);
  spills_.Forget(generation);
  write_offs_.Forget(generation);
  foresight_.Forget(generation);
  mover_.Forget(generation);
  strays_.Forget(generation);
  catalogs_.SetNeeded(generation, false);
}

bool Keeper::Audit(const core::Buffer& buffer, Work& work) {
  // Asked first, so that the end of a scan is never seen without what it found.
  const bool scanning = !flash_.hung && store_.Scanning(buffer.generation);
  const std::uint64_t share_bytes = buffer.ShareOf(self_.id()).bytes;
  const bool has_catalog = buffer.catalog.present();
  const std::optional<Stock> found =
      has_catalog ? AuditPlacements(buffer, work, scanning) : AuditSummary(buffer, work, scanning);
  if (!found) return true;
  const Stock& held = *found;
  const Mover::Pending& moves = work.moves;
  const bool may_take_back = has_catalog ? moves.taking_back || moves.in_reserve : moves.any;
  if (flash_.unread_through < buffer.generation && !may_take_back) mover_.ReportSearched(buffer);

  const std::uint64_t on_flash = held.on_flash_bytes();
  work.taking_back = moves.taking_back || (scanning && !buffer.flash.owed.empty());
  work.misrecorded = !scanning && on_flash < share_bytes &&
                     buffer.flash.PartOf(self_.id()) == core::PartOnFlash::kSynced;
  work.sound = work.sound && !work.taking_back && !work.misrecorded &&
               on_flash >= core::OnFlash(buffer, self_.id());
  if (!scanning) shedder_.Review(buffer, {on_flash, work.lacking, work.misrecorded});
  const bool reporting_spill = spills_.Review(buffer, held, moves.unspilled_bytes);
  const std::size_t moving =
      has_catalog ? planner_.CountMisplaced(buffer.generation) * steps_.CatalogsHere() : 0;
  work.repairs_until =
      self_.loop.Now() + std::min<Duration>(kRestPerMove * moving, kLongestRepairRest);
  if (!work.sound || reporting_spill) return true;
  if (has_catalog) work.rests_until = self_.loop.Now() + kRestPerFragment * held.fragments;
  return !held.uncommitted.empty() || moves.any || core::Sheds(buffer, self_.id()) ||
         buffer.flash.copies_left_on.contains(self_.id());
}

Stock Keeper::AuditPlacements(const core::Buffer& buffer, Work& work, bool scanning) {
  const std::uint64_t share_bytes = buffer.ShareOf(self_.id()).bytes;
  // Only a search for what is missing needs a list, which takes as long again.
  const bool list = work.lacking || write_offs_.MayRegain(buffer);
  Stock held = TakeStock(store_, self_.id(), buffer, flash_.hung, list);
  if (!list && held.bytes < share_bytes) {
    held = TakeStock(store_, self_.id(), buffer, flash_.hung, true);
  }
  std::erase_if(held.foreign, [this](const auto& copy) { return rebuilds_.UnderWay(copy.id); });
  strays_.Review(buffer, held.uncommitted, room_.refused_at());
  work.moves = mover_.Settle(buffer, held.foreign);
  work.foreign.clear();
  for (const store::HeldFragment& copy : held.foreign) work.foreign.push_back(copy.id);
  write_offs_.NoteHeld(buffer, held.bytes);
  work.sound = planner_.Review(buffer, held, scanning);
  work.lacking = held.bytes < share_bytes;
  catalogs_.SetNeeded(buffer.generation, !work.sound || work.moves.any);
  return held;
}

std::optional<Stock> Keeper::AuditSummary(const core::Buffer& buffer, Work& work, bool scanning) {
  std::ranges::sort(work.foreign);
  BlindStock held = TakeBlindStock(store_, buffer.generation, flash_.hung, work.foreign);
  const std::uint64_t share_bytes = buffer.ShareOf(self_.id()).bytes;
  const bool rest_is_lost = buffer.lost && !write_offs_.MayRegain(buffer);
  const bool as_placed = held.bytes == share_bytes &&
                         (rest_is_lost || held.marks == steps_.MarksOn(buffer, self_.id()));
  // An old disk may have as many bytes as it should, and yet not the right ones.
  const bool may_lack = work.lacking || held.bytes + held.foreign_bytes < share_bytes ||
                        state_.nodes[self_.id()].recovering;
  const bool may_move = steps_.MayNeedMoves(buffer);
  may_move ? planner_.CheckPlacements(buffer.generation) : planner_.Forget(buffer.generation);

  work.lacking = !as_placed && may_lack && !steps_.CatalogIsLost(buffer);
  work.sound = as_placed && !may_move;
  catalogs_.SetNeeded(buffer.generation, may_move || work.moves.any || (!as_placed && !scanning));
  // A whole backlog may wait for its catalogs, so its steps share one step's time for audits.
  const auto rest = kRestPerFragment * (held.fragments + 1) * work_.size();
  work.rests_until =
      self_.loop.Now() + std::min<Duration>(rest, scanning ? 200ms : kLongestRepairRest);
  return as_placed ? std::optional<Stock>(std::move(held)) : std::nullopt;
}

void Keeper::Evict(const core::Buffer& buffer) {
  Check(buffer.MayLeaveMemory(), "a buffer that is being filled or read is never evicted");
  const core::Share share = buffer.ShareOf(self_.id());
  if (share.evicted > 0) store_.Trim(buffer.generation, share.resident());
  Recheck(buffer.generation);  // Flash may have lost a copy since the spill was reported.
}

void Keeper::OnRebuildEnded(Generation generation, bool rebuilt) {
  if (rebuilt) shedder_.NoteRebuilt();
  Recheck(generation);
  planner_.StartRebuilds();
}

}  // namespace sluice::node
