#include "node/upkeep/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "core/membership/membership.h"
#include "core/steps/losses.h"
#include "core/steps/moves.h"
#include "node/memory_shares.h"

namespace sluice::node {
namespace {

// With RebuildingBytesFor, this bounds memory, and how much an urgent rebuild can find ahead of it.
// It is the repairer's window that leaves the links to the model.
constexpr std::size_t kMaxRebuilding = 64;
constexpr Duration kRepairRetry = 200ms;
constexpr Duration kLostRetry = 2s;
// It takes a refusal to free the room that strays and stalled peers hold, so a full store is still
// offered a fragment this often.
constexpr Duration kRefusalPeriod = 1s;
// While fragments pass through to flash, the load changes at every audit.
constexpr Duration kRepairReportPeriod = 250ms;
// An adopter may be cut off, or full of strays. If nothing moves for this long, others are drawn.
constexpr Duration kAdoptionRound = 5s;

// An audit walks all that a node holds of a step, so a filling step is audited the less often, the
// more of it there is. This gives audits about 1% of the thread.
constexpr Duration kRestPerFragment = 25us;
constexpr std::size_t kUnpackedPuts = 4096;
// A few milliseconds' work. A step with more fragments here is dropped on the repairer's thread.
constexpr std::size_t kDroppedAtOnce = 16384;
// While a lost node's fragments move, every step changes with every entry. This gives their audits
// about a tenth of the thread between them.
constexpr Duration kRestPerMove = 3us;
constexpr Duration kLongestRepairRest = kAdoptionRound / 2;

// Flash may share its disk with the ledger's copies, without which no spilled step can be released.
// A copy, its entries and its successor take less than the ledger's memory. This lets one copy grow
// to the limit, and those of all the host's nodes be replaced while each writes a spill file.
std::uint64_t RoomForDiskCopies(const core::Overview& state, const core::NodeInfo& self) {
  constexpr std::uint64_t kFilesUnderWay = 3 * kMiB;
  const std::uint64_t nodes = std::ranges::count_if(state.nodes, [&](const core::Node& node) {
    return !node.removed && node.info.host == self.host;
  });
  return self.ledger_bytes + nodes * (state.whole_bytes() + kFilesUnderWay);
}

}  // namespace

Keeper::Keeper(const Self& self, const core::State& state, store::Store& store, const Feed& feed,
               Proposer& proposer, Repairer& repairer)
    : self_(self),
      state_(state),
      steps_(state),
      store_(store),
      feed_(feed),
      proposer_(proposer),
      repairer_(repairer),
      unclaimed_(state, store) {}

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
  if (state_.lent_bytes() != lent_bytes_) Lend();
}

// Until the node has joined, its ledger may be an old one, with a smaller loan than it will have.
void Keeper::ExpectLoan(std::uint64_t bytes) {
  if (!Enrolled()) store_.LendAtOnce(bytes);
}

void Keeper::Lend() {
  withheld_bytes_ = store_.LendToLedger(state_.lent_bytes(), state_.index_bytes);
  lent_bytes_ = state_.lent_bytes();
}

void Keeper::RecheckAll() {
  audited_ = false;
  rechecked_at_ = state_.index;
  for (const Generation generation : store_.Generations()) Recheck(generation);
  for (const Generation generation : steps_.Generations()) {
    Work& work = Recheck(generation);
    work.check_placements = true;
    work.repairs_until = {};
  }
}

Keeper::Work& Keeper::Recheck(Generation generation) {
  Work& work = work_[generation];
  work.rests_until = {};
  return work;
}

void Keeper::Audit() {
  if (!Enrolled()) return;
  Lend();
  const Instant now = self_.loop.Now();
  const store::StoreNews news = store_.TakeNews();
  for (const Generation generation : news.written) work_.try_emplace(generation);
  for (const auto* list : {&news.spilled, &news.damaged}) {
    for (const Generation generation : *list) Recheck(generation);
  }
  if (news.refused) refused_at_ = now;
  Log(news);
  unread_through_ = news.unread_through;
  flash_suspect_ = news.flash_suspect && !news.flash_hung;
  if (std::exchange(flash_hung_, news.flash_hung) != news.flash_hung) RecheckAll();

  for (auto entry = work_.begin(); entry != work_.end();) {
    const auto current = entry++;
    if (const core::Buffer* buffer = steps_.Find(current->first)) {
      Work& work = current->second;
      const bool due = now >= std::max(work.rests_until, work.repairs_until);
      if (due && !Audit(*buffer, work)) work_.erase(current);
    } else if (steps_.HeardOf(current->first)) {
      unclaimed_.Keep(current->first) ? ForgetWork(current->first) : Forget(current->first);
    }
  }
  const bool stays_full = unclaimed_.NoteFlash(news.flash_full, now);
  const bool needs_room = news.index_full || (stays_full && SpillsAreAwaited());
  for (const Generation generation : unclaimed_.GiveUp(needs_room)) Forget(generation);
  audited_ = true;
  shedder_.Note(news.flash_blocked, !Whole() && Full());

  std::vector<Generation> order;
  std::ranges::copy(std::views::keys(to_spill_), std::back_inserter(order));
  std::ranges::sort(order, {}, [this](Generation generation) { return to_spill_.at(generation); });
  if (!order.empty()) store_.LeaveDiskRoom(RoomForDiskCopies(state_, self_.info));
  if (order != spill_order_) store_.SetSpillOrder(spill_order_ = std::move(order));
  store_.HurrySpills(SpillsAreAwaited());
  QueueRepairs();
  StartRepairs();
  ReportRepair();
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
  return audited_ && !flash_suspect_ &&
         std::ranges::all_of(std::views::values(work_), &Work::sound);
}

bool Keeper::Whole() const {
  const auto lacks = [](const Work& work) { return work.lacking || work.taking_back; };
  return audited_ && std::ranges::none_of(std::views::values(work_), lacks);
}

bool Keeper::DoubtsFlash() const {
  return flash_suspect_ || std::ranges::any_of(std::views::values(work_), &Work::misrecorded);
}

bool Keeper::Enrolled() const { return state_.FindNode(self_.receipt()) != nullptr; }

void Keeper::Forget(Generation generation) {
  store_.Count(generation) > kDroppedAtOnce ? repairer_.Drop(generation) : store_.Drop(generation);
  ForgetWork(generation);
}

void Keeper::ForgetWork(Generation generation) {
  // Its rebuilds would find the other fragments gone, and hold up the rest to wait for a dead node.
  if (std::ranges::count(rebuilding_, generation, &FragmentId::generation) > 0) {
    repairer_.Cancel(generation);
  }
  work_.erase(generation);
  to_spill_.erase(generation);
  uncounted_.erase(generation);
  proven_at_.erase(generation);
  foresight_.Forget(generation);
  mover_.Forget(generation);
  strays_.Forget(generation);
}

bool Keeper::Audit(const core::Buffer& buffer, Work& work) {
  // Asked first, so that the end of a scan is never seen without what it found.
  const bool scanning = Scanning(buffer.generation);
  // Only a search for what is missing needs a list, which takes as long again.
  const bool list = work.lacking || MayRegain(buffer);
  Holdings held = Sift(buffer, list);
  if (!list && held.bytes < buffer.ShareOf(self_.id()).bytes) held = Sift(buffer, true);
  strays_.Review(buffer, held.uncommitted, refused_at_);
  const Mover::Pending moves = mover_.Settle(buffer, held.foreign);
  if (unread_through_ < buffer.generation && !moves.taking_back && !moves.in_reserve) {
    mover_.ReportSearched(buffer);
  }
  PlanRepairs(buffer, held, work);
  work.taking_back = moves.taking_back || (scanning && !buffer.flash.owed.empty());
  const std::uint64_t on_flash = held.bytes - held.unspilled_bytes;
  work.sound = work.sound && !work.taking_back && on_flash >= core::OnFlash(buffer, self_.id());
  work.misrecorded = !scanning && on_flash < buffer.ShareOf(self_.id()).bytes &&
                     buffer.flash.PartOf(self_.id()) == core::PartOnFlash::kSynced;
  work.sound = work.sound && !work.misrecorded;
  if (!scanning) shedder_.Review(buffer, {on_flash, work.lacking, work.misrecorded});
  Spill(buffer, held, moves.unspilled_bytes, work);
  const std::size_t moving = work.misplaced.size() * steps_.size();
  work.repairs_until =
      self_.loop.Now() + std::min<Duration>(kRestPerMove * moving, kLongestRepairRest);
  if (!work.sound || work.reporting_spill) return true;
  work.rests_until = self_.loop.Now() + kRestPerFragment * held.fragments;
  return !held.uncommitted.empty() || moves.any || core::Sheds(buffer, self_.id()) ||
         buffer.flash.copies_left_on.contains(self_.id());
}

bool Keeper::Scanning(Generation generation) const {
  return !flash_hung_ && store_.Scanning(generation);
}

// A fragment may turn up when one moves, or when a node returns with what it lacked.
LogIndex Keeper::ProofsFrom(const core::Buffer& buffer) const {
  return std::max(buffer.moved_at, rechecked_at_);
}

bool Keeper::MayRegain(const core::Buffer& buffer) const {
  const auto proven = proven_at_.find(buffer.generation);
  return buffer.lost && (proven == proven_at_.end() || proven->second != ProofsFrom(buffer));
}

Keeper::Holdings Keeper::Sift(const core::Buffer& buffer, bool list) {
  Holdings held;
  std::vector<FragmentId> unwanted;
  // A put has many fragments here, in no order, and its placement is slow to unpack.
  std::vector<std::optional<core::PlacementView>> unpacked(
      std::bit_ceil(std::min(store_.Count(buffer.generation), kUnpackedPuts)));
  store_.Walk(buffer.generation, [&](store::HeldFragment fragment) {
    const FragmentId& id = fragment.id;
    const bool hung = flash_hung_ && fragment.on_flash;
    std::optional<core::PlacementView>& put =
        unpacked[static_cast<std::uint64_t>(id.put) & (unpacked.size() - 1)];
    if (!put || put->put != id.put) put = buffer.placements.Find(id.put);
    if (!put && !buffer.complete() && !buffer.fenced.contains(id.put)) {
      ++held.uncommitted[id.put];
    } else if (put && id.index < put->nodes.size() && put->nodes[id.index] == self_.id()) {
      if (fragment.unreadable || (hung && !fragment.in_memory))
        return;  // Rebuilt like a missing one.
      if (list) held.placed_here.push_back(id);
      ++held.fragments;
      held.bytes += StoredBytes(fragment.length);
      if (!fragment.on_flash || hung) held.unspilled_bytes += StoredBytes(fragment.length);
    } else if (!put || id.index >= put->nodes.size()) {
      unwanted.push_back(id);
    } else if (!rebuilding_.contains(id)) {
      fragment.unreadable |= hung;
      held.foreign.push_back(fragment);
    }
  });
  for (const FragmentId& id : unwanted) store_.Drop(id);
  return held;
}

void Keeper::PlanRepairs(const core::Buffer& buffer, const Holdings& held, Work& work) {
  const std::uint64_t share_bytes = buffer.ShareOf(self_.id()).bytes;
  std::erase_if(work.lost, [&](const auto& proof) { return proof.second < ProofsFrom(buffer); });
  // Spill files that were written off may be put back.
  if (buffer.lost && held.bytes > share_bytes) WriteOff(buffer, held.bytes, work);
  work.lacking = held.bytes < share_bytes;
  work.sound = !work.lacking;
  work.to_rebuild.clear();
  if (std::vector<NodeId> shedders = core::Shedders(buffer); shedders != work.shedders) {
    work.shedders = std::move(shedders);
    work.check_placements = true;
  }
  work.seeks = work.lacking || MayRegain(buffer);
  if (!work.seeks && !work.check_placements && work.misplaced.empty()) return;
  // Reading this node's own flash costs a fraction of rebuilding from the others'.
  if (buffer.ShareOf(self_.id()).evicted > 0 && Scanning(buffer.generation)) {
    work.sound = false;
    return;
  }

  work.from_flash = buffer.evicted();
  const Instant now = self_.loop.Now();
  std::erase_if(work.retry_at, [&](const auto& entry) { return entry.second <= now; });
  if (work.seeks) PlanOwn(buffer, held, work);
  PlanAdoptions(buffer, work);
  work.sound = !work.seeks && work.misplaced.empty();
}

void Keeper::PlanOwn(const core::Buffer& buffer, const Holdings& held, Work& work) {
  std::vector<FragmentId> have = held.placed_here;
  std::ranges::sort(have);
  bool all_lost = true;
  for (const core::PlacementView placement : buffer.placements) {
    if (!placement.MayUse(self_.id())) continue;
    for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
      if (placement.nodes[index] != self_.id()) continue;
      const FragmentId id{buffer.generation, placement.put, index};
      if (std::ranges::binary_search(have, id) || work.lost.contains(id)) continue;
      all_lost = false;
      Plan(id, work);
    }
  }
  if (!all_lost) return;
  if (buffer.lost) proven_at_[buffer.generation] = ProofsFrom(buffer);
  if (work.lacking && !work.lost.empty()) WriteOff(buffer, held.bytes, work);
}

void Keeper::WriteOff(const core::Buffer& buffer, std::uint64_t left_bytes, Work& work) {
  if (std::exchange(work.writing_off, true)) return;
  const core::WriteOff loss{self_.receipt(), buffer.moved_at, buffer.ShareOf(self_.id()).bytes,
                            left_bytes};
  proposer_.Propose(
      core::BufferCommand{buffer.generation, loss},
      [this, generation = buffer.generation](const auto&) { OnWrittenOff(generation); });
}

// A step that others have freed looks lost too, so only the ledger can say.
void Keeper::OnWrittenOff(Generation generation) {
  Work& work = Recheck(generation);
  work.writing_off = false;
  const core::Buffer* buffer = steps_.Find(generation);
  if (buffer == nullptr || !buffer->lost || work.why_lost.empty()) return;
  if (warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
    spdlog::warn("cannot rebuild part of {}: {}", buffer->Name(), work.why_lost);
  }
}

// Only a change of nodes or of shedders misplaces a fragment, so the whole step is searched only
// then.
void Keeper::PlanAdoptions(const core::Buffer& buffer, Work& work) {
  const std::size_t before = work.misplaced.size();
  const auto is_placed = [&](FragmentInStep fragment) {
    return !core::MustMove(state_, buffer, buffer.placements[fragment.put], fragment.index);
  };
  if (std::exchange(work.check_placements, false)) {
    work.misplaced.clear();
    std::uint32_t put = 0;
    for (const core::PlacementView placement : buffer.placements) {
      for (const std::uint32_t index : core::FindMoving(state_, buffer, placement)) {
        work.misplaced.push_back({put, index});
      }
      ++put;
    }
  } else {
    std::erase_if(work.misplaced, is_placed);
  }

  const Instant now = self_.loop.Now();
  const std::uint64_t round = before > 0 ? (now - work.moved_at) / kAdoptionRound : 0;
  if (work.misplaced.size() != before) work.moved_at = now;
  for (const auto [put, index] : work.misplaced) {
    const core::PlacementView placement = buffer.placements[put];
    // A fragment of its own that it lacks is planned already.
    if (placement.nodes[index] != self_.id() && Adopts(buffer, placement, index, round)) {
      Plan({buffer.generation, placement.put, index}, work);
    }
  }
}

void Keeper::Plan(const FragmentId& id, Work& work) const {
  if (work.retry_at.contains(id) || rebuilding_.contains(id) || mover_.IsTakingOver(id)) return;
  work.to_rebuild.push_back(id);
}

bool Keeper::Adopts(const core::Buffer& buffer, const core::PlacementView& placement,
                    std::uint32_t fragment, std::uint64_t round) const {
  const NodeId holder = placement.nodes[fragment];
  const bool needs_flash = core::MovesOnFlash(state_, buffer, holder);
  // A dead node's goes to a node with flash for it too, but does not wait long for one.
  const bool wants_flash = needs_flash || (round == 0 && core::KeptOnFlash(buffer, holder));
  NodeId adopter = core::AdopterOf(state_, buffer, placement, fragment, round, wants_flash);
  if (adopter == kNoNode && wants_flash && !needs_flash) {
    adopter = core::AdopterOf(state_, buffer, placement, fragment, round, false);
  }
  if (adopter != kNoNode) return adopter == self_.id();
  // The ledger sees no room anywhere. But stores evict whole fragments, so this one may have more.
  if (!core::CanTake(state_, buffer, placement, fragment, self_.id())) return false;
  return StoredBytes(placement.striping.Length(fragment)) <= FreeBytes();
}

std::uint64_t Keeper::FreeBytes() const {
  const NodeUsage usage = store_.Usage();
  return usage.memory_capacity - usage.memory_used;
}

bool Keeper::Full() const { return FreeBytes() < StoredBytes(state_.policy.max_fragment_bytes); }

bool Keeper::MayStartRepair() const {
  return transfers_ < kMaxRebuilding &&
         transfer_bytes_ < RebuildingBytesFor(self_.info.memory_bytes);
}

void Keeper::Spill(const core::Buffer& buffer, const Holdings& held, std::uint64_t incoming_bytes,
                   Work& work) {
  if (!buffer.flash.sent()) return;
  const core::Share share = buffer.ShareOf(self_.id());
  // What was on flash goes back there when it is rebuilt or moved, whoever is reading.
  const core::PartOnFlash part = buffer.flash.PartOf(self_.id());
  const bool owed = part == core::PartOnFlash::kOwed;
  const bool due = buffer.MayLeaveMemory() || owed || core::KeptOnFlash(buffer, self_.id());
  if ((held.unspilled_bytes > 0 && due) || incoming_bytes > 0) {
    to_spill_[buffer.generation] = buffer.flash.order;
  } else {
    to_spill_.erase(buffer.generation);
  }
  const std::uint64_t uncounted =
      incoming_bytes + held.unspilled_bytes - std::min(held.unspilled_bytes, share.resident());
  if (uncounted > 0) {
    uncounted_[buffer.generation] = uncounted;
  } else {
    uncounted_.erase(buffer.generation);
  }
  work.reporting_spill = held.unspilled_bytes == 0 && held.bytes == share.bytes &&
                         (share.spilled < share.bytes || part == core::PartOnFlash::kUnwritten ||
                          (owed && !buffer.lost));
  if (work.reporting_spill && spill_reports_.insert(buffer.generation).second) {
    proposer_.Propose(
        core::BufferCommand{buffer.generation,
                            core::Spilled{self_.receipt(), share.bytes, state_.index}},
        [this, generation = buffer.generation](const auto&) { spill_reports_.erase(generation); });
  }
  if (share.evicted > 0) store_.Trim(buffer.generation, share.resident());
}

bool Keeper::SpillsAreAwaited() const {
  const auto would_leave = [this](Generation generation) {
    const core::Buffer* buffer = steps_.Find(generation);
    return buffer != nullptr && buffer->OfferedForEviction();
  };
  return !uncounted_.empty() ||
         (std::ranges::any_of(spill_order_, would_leave) && steps_.RoomIsWanted());
}

void Keeper::Evict(const core::Buffer& buffer) {
  Check(buffer.MayLeaveMemory(), "a buffer that is being filled or read is never evicted");
  const core::Share share = buffer.ShareOf(self_.id());
  if (share.evicted > 0) store_.Trim(buffer.generation, share.resident());
  Recheck(buffer.generation);  // Flash may have lost a copy since the spill was reported.
}

// Newest first, since readers may free the oldest before their turn. But what can be rebuilt from
// memory takes a moment, and must not wait for what has to come from flash.
void Keeper::QueueRepairs() {
  repair_queue_.clear();
  for (const bool from_flash : {true, false}) {
    for (const auto& [generation, work] : work_) {
      if (work.from_flash == from_flash && !work.to_rebuild.empty()) {
        repair_queue_.push_back(generation);
      }
    }
  }
}

void Keeper::StartRepairs() {
  while (MayStartRepair() && !repair_queue_.empty()) {
    const core::Buffer* buffer = steps_.Find(repair_queue_.back());
    const auto work = work_.find(repair_queue_.back());
    if (buffer != nullptr && work != work_.end() && !work->second.to_rebuild.empty()) {
      StartRepairs(*buffer, work->second);
    } else {
      repair_queue_.pop_back();
    }
  }
}

void Keeper::StartRepairs(const core::Buffer& buffer, Work& work) {
  const std::uint64_t free_bytes = FreeBytes();
  const std::uint64_t used_bytes = store_.Usage().memory_used;
  const bool refusal_due = refused_at_ < self_.loop.Now() - kRefusalPeriod;
  for (; MayStartRepair() && !work.to_rebuild.empty(); work.to_rebuild.pop_front()) {
    const FragmentId id = work.to_rebuild.front();
    const core::PlacementView placement = buffer.placements.Find(id.put).value();
    const std::uint64_t bytes = StoredBytes(placement.striping.Length(id.index));
    // The ledger has counted its own fragments already, but no others until they are adopted.
    const NodeId holder = placement.nodes[id.index];
    const std::uint64_t at_once = (rebuilding_.size() + 1) * bytes;
    if (holder != self_.id() &&
        at_once > steps_.RoomToAdopt(self_.id(), buffer.ShareOf(holder), at_once, used_bytes))
      continue;
    // What would be read only to be refused is left for the next audit.
    const bool probe = transfers_ == 0 && refusal_due;
    if (transfer_bytes_ + bytes > free_bytes && !probe) continue;
    if (holder != self_.id() && core::MovesOnFlash(state_, buffer, holder) &&
        !mover_.MayBringToFlash(transfer_bytes_ + bytes)) {
      continue;
    }
    rebuilding_.insert(id);
    ++transfers_;
    transfer_bytes_ += bytes;
    repairer_.Rebuild(id, placement.Copy(),
                      [this, id, bytes, as_of = state_.index](const Status& rebuilt) {
                        --transfers_;
                        transfer_bytes_ -= bytes;
                        OnRebuilt(id, as_of, rebuilt);
                      });
  }
}

void Keeper::ReportRepair() {
  const bool awaits_room = Full() && std::ranges::any_of(std::views::values(work_), &Work::seeks);
  core::RepairLoad load{.unspilled_bytes = withheld_bytes_, .lacking = !Whole() || awaits_room};
  for (const std::uint64_t bytes : std::views::values(uncounted_)) load.unspilled_bytes += bytes;
  if (reporting_repair_ || load == state_.nodes[self_.id()].repair ||
      !repair_reports_.Due(self_.loop.Now(), kRepairReportPeriod)) {
    return;
  }
  reporting_repair_ = true;
  proposer_.Propose(core::ReportRepair{self_.receipt(), load, state_.index},
                    [this](const auto&) { reporting_repair_ = false; });
}

void Keeper::OnNotRebuilt(const core::Buffer& buffer, const FragmentId& id, LogIndex as_of,
                          const Error& error) {
  const Instant now = self_.loop.Now();
  const bool lost = error.code == Code::kDataLost;
  Work& work = work_[id.generation];
  work.retry_at[id] = now + (lost ? kLostRetry : kRepairRetry);
  if (!lost || as_of < ProofsFrom(buffer)) return;
  if (!core::CheckNoCopiesLeft(state_, buffer)) {
    if (!buffer.flash.needs_left_copies()) WriteOff(buffer, buffer.ShareOf(self_.id()).bytes, work);
    return;
  }
  work.lost[id] = as_of;
  work.why_lost = error.message;
  if (!buffer.lost) WriteOff(buffer, buffer.ShareOf(self_.id()).bytes, work);
}

void Keeper::OnRebuilt(const FragmentId& id, LogIndex as_of, const Status& rebuilt) {
  rebuilding_.erase(id);
  if (rebuilt) shedder_.NoteRebuilt();
  Recheck(id.generation);
  const core::Buffer* buffer = steps_.Find(id.generation);
  if (buffer != nullptr && !rebuilt) OnNotRebuilt(*buffer, id, as_of, rebuilt.error());
  if (buffer != nullptr && rebuilt &&
      buffer->placements.Find(id.put).value().nodes[id.index] != self_.id()) {
    mover_.TakeOver(*buffer, id);
  }
  StartRepairs();
}

}  // namespace sluice::node
