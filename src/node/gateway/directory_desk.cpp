#include "node/gateway/directory_desk.h"

#include <algorithm>

#include "core/cluster/room.h"
#include "core/membership/membership.h"
#include "core/records/metadata.h"
#include "core/steps/lists.h"
#include "store/served.h"

namespace sluice::node {
namespace {

// For a replica that is behind the client's.
constexpr Duration kCatchUpPause = 2ms;
constexpr Duration kCatchUpPatience = 1s;

Status AddLastPut(const directory::Subject::LastPut& put, directory::ShareSources& sources) {
  const std::optional<core::Listing> listing = core::ListingOf(put.last_patch);
  if (!listing) return {};
  const Striping& striping = put.placement.striping;
  if (!striping.Valid() || !core::PackedNodes::Sound(put.placement.nodes, striping.fragments()) ||
      listing->table_bytes > directory::kMaxTableBytes ||
      put.last_patch.offset > put.last_patch.end() || put.last_patch.end() != striping.bytes) {
    return directory::SenselessLists();
  }
  sources.puts.push_back(
      {put.layout, put.last_patch, core::PlacementView::Of(put.placement).Copy()});
  return {};
}

Result<directory::ShareSources> SourcesOf(const core::State& state,
                                          const directory::Subject& subject, std::uint32_t share) {
  const core::Stream* const stream = state.FindStream(subject.stream);
  const core::StagedStep* const staged =
      stream != nullptr ? state.FindLive(*stream, subject.step) : nullptr;
  const core::Placements* const placements = staged != nullptr ? staged->FindPlacements() : nullptr;
  const auto& last = subject.last_put;
  // An earlier try of the last put may have been committed.
  const bool is_whole = placements != nullptr && core::ListedCutOf(*staged) == subject.cut;
  if (!is_whole && (placements == nullptr || !last ||
                    core::CutWith(core::CutOf(*staged), last->layout) != subject.cut)) {
    return Fail(Code::kUnavailable, "a node does not know of the puts that have the index lists");
  }

  directory::ShareSources sources{staged->generation, staged->evicted()};
  for (const ArraySpec& array : staged->declaration().arrays) {
    sources.arrays.push_back({{}, array.dtype, array.shape});
  }
  for (std::uint32_t put = 0; put < staged->contents.puts.size(); ++put) {
    const core::Tiling::Slot slot = staged->contents.puts[put].slot;
    const Digest& layout = staged->tiles().DigestAt(slot);
    if (directory::ShareOf(layout, subject.parts) != share) continue;
    if (const std::optional<core::Patch> listing = staged->tiles().ListingAt(slot)) {
      const core::Batches::Stored stored = staged->contents.batches.StoredAt(put);
      sources.puts.push_back(
          {layout, *listing, (*placements)[stored.placement].Copy(), stored.start});
    }
  }
  if (is_whole || !last || directory::ShareOf(last->layout, subject.parts) != share) return sources;
  return AddLastPut(*last, sources).map([&] { return std::move(sources); });
}

// A step waits for memory, and none that a directory could serve is left.
bool OnlyHoldsStepsUp(const core::State& state) {
  const auto has_lists = [](const auto& step) { return step.second.lists.table_bytes > 0; };
  return !state.line->empty() && std::ranges::none_of(state.steps, has_lists);
}

}  // namespace

DirectoryDesk::DirectoryDesk(const Self& self, const core::State& state, io::Loop& loop,
                             store::Store& store)
    : self_(self),
      state_(state),
      loop_(loop),
      store_(store),
      host_(loop, self.cluster.credentials,
            {[this](const directory::Subject& subject, std::uint32_t share, const Located& done) {
               self_.loop.Post([=, this] { Locate(subject, share, done, {}); });
             },
             std::bind_front(&store::ReadService::TryTakeScratch, &store.served().reads),
             std::bind_front(&DirectoryDesk::BorrowFor, this)}) {
  store.served().directory = std::bind_front(&directory::Host::Ask, &host_);
}

// They take what the ledger leaves of its share and its loan, and borrow the rest from the arena.
void DirectoryDesk::Tick() {
  left_by_ledger_ = core::Excess(core::MetadataBudget(state_), state_.metadata_bytes);
  const std::uint64_t room = left_by_ledger_ + MostLoan();
  host_.SetRoom(room);
  BorrowFor(std::min(host_.bytes(), room));
  if (std::exchange(map_version_, state_.map_version) != state_.map_version) {
    host_.SetMap(core::MapOf(state_));
  }
}

// The ledger hears of the loan, and then counts it as used. So later steps do not take it back.
std::uint64_t DirectoryDesk::MostLoan() const {
  const core::Node* node = state_.FindNode(self_.receipt());
  if (node == nullptr || (host_.bytes() > 0 && OnlyHoldsStepsUp(state_))) return 0;
  const std::uint64_t spare = core::Excess(
      core::RoomBeside(state_, self_.id(), state_.promised_bytes), node->repair.splintered_bytes);
  const std::uint64_t heard = std::min<std::uint64_t>(loan_bytes_, node->repair.unspilled_bytes);
  return std::min(std::max<std::uint64_t>(heard + spare, loan_bytes_),
                  node->info.memory_bytes / 16);
}

void DirectoryDesk::BorrowFor(std::uint64_t bytes) {
  // What it rounds up must lie within the part of the arena that is never promised.
  const std::uint64_t lump =
      std::min(256 * kKiB, RoundUp(self_.info.memory_bytes / 128, kBlockBytes));
  store_.LendToDirectories(loan_bytes_ = RoundUp(core::Excess(bytes, left_by_ledger_), lump));
}

void DirectoryDesk::Locate(const directory::Subject& subject, std::uint32_t share,
                           const Located& done, Duration waited) {
  if (state_.index < subject.index && waited < kCatchUpPatience) {
    self_.loop.After(kCatchUpPause,
                     [=, this] { Locate(subject, share, done, waited + kCatchUpPause); });
    return;
  }
  Tick();  // The map must be no older than the placements.
  loop_.Post(
      [done, sources = SourcesOf(state_, subject, share)]() mutable { done(std::move(sources)); });
}

}  // namespace sluice::node
