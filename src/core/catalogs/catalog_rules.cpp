#include "core/catalogs/catalog_rules.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "core/budget/backlog_loan.h"
#include "core/catalogs/contents.h"
#include "core/catalogs/edition.h"
#include "core/catalogs/recall_room.h"
#include "core/cluster/domains.h"
#include "core/records/metadata.h"

namespace sluice::core {
namespace {

void Unlist(Catalogs& all, const StagedStep& staged) {
  all.wanted.erase(staged.generation);
  all.recalled.erase(staged.generation);
  all.away->erase({staged.metadata.whole, staged.generation});
}

// It holds what room there is for the whole catalog, and at least that of its pages. To count more
// would keep nothing free, and its boxes take nothing if another step still has them.
std::uint64_t ChargeForReturn(const State& state, const StagedStep& staged,
                              const Edition& edition) {
  const std::uint64_t room =
      Excess(MetadataBudget(state), state.metadata_bytes + state.promised_metadata);
  const std::uint64_t pages = (kSnapshotCopies + 2) * edition.bytes;
  return std::min(staged.metadata.whole, std::max(room, pages));
}

// After any change to the record, or to the catalog's stage.
void ReckonCatalog(State& state, const StagedStep& staged, CatalogRecord& record) {
  const auto set = [](std::uint64_t& part, std::uint64_t& sum, std::uint64_t value) {
    sum += value - std::exchange(part, value);
  };
  Catalogs& all = state.catalogs;
  const bool away = staged.catalog.stage == CatalogStage::kAway;
  const bool returning = staged.catalog.stage == CatalogStage::kReturning;
  const std::uint64_t own = MetadataOf(record) + record.page_bytes;
  std::uint64_t charge = returning ? record.metadata_bytes - record.settled_metadata : 0;
  if (returning && charge == 0) charge = ChargeForReturn(state, staged, record.edition.value());
  set(record.metadata_bytes, state.metadata_bytes, own + charge);
  set(record.settled_metadata, state.settled_metadata, own);
  RepayBacklogLoan(state);

  Unlist(all, staged);
  if (away) all.away->emplace(staged.metadata.whole, staged.generation);
  if (record.use != CatalogUse::kNone) (away ? all.wanted : all.recalled).insert(staged.generation);
  state.changes->catalogs.insert(staged.generation);
}

void SetEdition(State& state, CatalogRecord& record, std::optional<Edition> edition,
                std::span<const NodeId> spared = {}) {
  if (record.edition) state.disk_due = state.index;
  record.edition = std::move(edition);
  Check(record.page_bytes <= state.page_bytes, "each catalog's pages are in their sum");
  state.page_bytes -= record.page_bytes;
  record.page_bytes = record.edition ? PagesOfFullestHolder(state, *record.edition, spared) : 0;
  state.page_bytes += record.page_bytes;
}

// Too few disks work for this catalog to leave as it should, and others must not wait for that. So
// the ledger borrows its room if it can, and it no longer counts against its use.
bool EndTurnWithoutLeaving(State& state, const StagedStep& staged) {
  CatalogRecord& record = state.catalogs.records.at(staged.generation);
  if (!MakeRoomToStay(state, record.use)) return false;
  record.use = CatalogUse::kNone;
  ReckonCatalog(state, staged, record);
  state.changes->room = true;
  return true;
}

// One that can no longer be finished must not keep others waiting.
void AbandonHopelessReturns(State& state) {
  for (const Generation generation : std::set(state.catalogs.recalled)) {
    StagedStep& staged = state.steps.at(generation);
    CatalogRecord& record = state.catalogs.records.at(generation);
    if (staged.catalog.present() || !FindUnreachablePage(state, record.edition.value())) continue;
    staged.catalog.stage = CatalogStage::kAway;
    record.returned.clear();
    ReckonCatalog(state, staged, record);
  }
}

// Those that have been away the longest go first, so that all have their turns.
void RecallFor(State& state, CatalogUse use) {
  std::vector<std::pair<LogIndex, Generation>> line;
  for (const Generation generation : state.catalogs.wanted) {
    const CatalogRecord& record = state.catalogs.records.at(generation);
    if (record.use == use) line.emplace_back(record.left_at, generation);
  }
  std::ranges::sort(line);
  for (const Generation generation : std::views::values(line)) {
    StagedStep& staged = state.steps.at(generation);
    CatalogRecord& record = state.catalogs.records.at(generation);
    if (FindUnreachablePage(state, record.edition.value()) != nullptr) continue;
    if (!MakeRoomToRecall(state, staged, use)) break;
    staged.catalog.stage = CatalogStage::kReturning;
    ReckonCatalog(state, staged, record);
  }
}

void FinishReturn(State& state, StagedStep& staged, CatalogRecord& record) {
  Bytes whole;
  whole.reserve(record.edition.value().bytes);
  for (const auto& [number, page] : std::exchange(record.returned, {})) {
    whole.insert(whole.end(), page.begin(), page.end());
  }
  RestoreCatalog(state, staged, whole);
  record.summary = {};
  if (!IsWellPlaced(state, record.edition.value())) {
    SetEdition(state, record, std::nullopt);
    state.rearranged_at = state.index;  // Until this is on disk, a reboot needs those pages.
  }
  state.Touch(staged);
}

}  // namespace

void Apply(State& state, StagedStep& staged, const CutCatalog& cut) {
  const Edition* last = state.catalogs.FindEdition(staged.generation);
  if (!staged.complete() || !staged.catalog.present() || staged.catalog.returned_at > cut.as_of ||
      (last != nullptr && last->cut_at > cut.as_of)) {
    return;
  }
  if (!CanHoldEdition(state, cut.spared) &&
      (!state.catalogs.recalled.contains(staged.generation) ||
       EndTurnWithoutLeaving(state, staged) ||
       !CanHoldMakeshift(state, cut.spared, staged.lasting()))) {
    return;
  }
  CatalogRecord& record = state.catalogs.records[staged.generation];
  record.summary = {};  // Fragments may have moved since part of it was made.
  SetEdition(state, record, CutEdition(state, EncodeCatalog(staged), cut.page_bytes, cut.spared),
             cut.spared);
  ReckonCatalog(state, staged, record);
}

void Apply(State& state, StagedStep& staged, const ReportPages& report) {
  const Edition* edition = state.catalogs.FindEdition(staged.generation);
  if (edition == nullptr || edition->cut_at != report.edition ||
      edition->checksum != report.checksum || !edition->holders.contains(report.node.node) ||
      state.FindNode(report.node) == nullptr || report.pages == PagesOnNode::kAwaited ||
      report.pages > PagesOnNode::kOffDisk) {
    return;
  }
  state.catalogs.records.at(staged.generation).edition.value().holders.at(report.node.node) =
      report.pages;
  state.changes->catalogs.insert(staged.generation);
  if (!staged.catalog.present()) state.Touch(staged);
}

void Apply(State& state, StagedStep& staged, const PutCatalogAway& command) {
  const Edition* edition = state.catalogs.FindEdition(staged.generation);
  if (edition == nullptr || !staged.catalog.present()) return;
  CatalogRecord& record = state.catalogs.records.at(staged.generation);
  if (std::max(record.wanted_at, staged.catalog.returned_at) > command.as_of ||
      !IsWellPlaced(state, *edition) || !IsWritten(state, *edition, staged.lasting())) {
    return;
  }
  // The leader repeats the command for as long as the catalog is here.
  if (!SummariseMore(state, staged, record.summary)) return ReckonCatalog(state, staged, record);
  const CatalogUse use = std::exchange(record.use, CatalogUse::kNone);
  record.left_at = state.index;
  state.refused = Refused::kNothing;
  DropCatalog(state, staged);
  ReckonCatalog(state, staged, record);
  state.Touch(staged);
  // If there is room for only one, calls and repair take turns.
  if (use == CatalogUse::kCall) RecallFor(state, CatalogUse::kRepair);
}

void Apply(State& state, StagedStep& staged, const WantCatalog& want) {
  const auto found = state.catalogs.records.find(staged.generation);
  if (found == state.catalogs.records.end() || want.use > CatalogUse::kCall) return;
  CatalogRecord& record = found->second;
  record.wanted_at = state.index;
  if (staged.catalog.present()) return;
  record.use = std::max(record.use, want.use);
  ReckonCatalog(state, staged, record);
  state.changes->room = true;
}

void Apply(State& state, StagedStep& staged, const ReturnPage& returned) {
  if (staged.catalog.stage != CatalogStage::kReturning) return;
  CatalogRecord& record = state.catalogs.records.at(staged.generation);
  const std::vector<Edition::Page>& pages = record.edition.value().pages;
  if (returned.page >= pages.size() ||
      ChecksumOf(returned.bytes) != pages[returned.page].checksum) {
    return;
  }
  record.returned.try_emplace(returned.page, returned.bytes);
  if (record.returned.size() == pages.size()) FinishReturn(state, staged, record);
  ReckonCatalog(state, staged, record);
}

void RecallCatalogs(State& state) {
  if (state.changes->nodes || !state.changes->catalogs.empty()) AbandonHopelessReturns(state);
  KeepRecallLoan(state);
  RecallFor(state, CatalogUse::kCall);
  RecallFor(state, CatalogUse::kRepair);
}

Status NeedCatalog(State& state, Generation generation) {
  const auto live = state.steps.find(generation);
  if (live == state.steps.end() || live->second.catalog.present()) return {};
  Apply(state, live->second, WantCatalog{CatalogUse::kCall});
  return Fail(WhyNoCatalog(state, live->second));
}

Error WhyNoCatalog(const State& state, const StagedStep& staged) {
  const Edition& edition = *state.catalogs.FindEdition(staged.generation);
  if (const Edition::Page* page = FindLostPage(state, edition)) {
    return {Code::kDataLost,
            fmt::format("{} is lost: the records of its puts are gone from all of nodes {}; "
                        "release it by its number to go on",
                        staged.Name(), fmt::join(page->holders, ", ")),
            staged.step};
  }
  if (const Edition::Page* page = FindUnreachablePage(state, edition)) {
    return {Code::kUnavailable,
            fmt::format("the records of the puts of {} are on nodes {}, of which none can give "
                        "them now; start those nodes",
                        staged.Name(), fmt::join(page->holders, ", "))};
  }
  return {Code::kUnavailable,
          fmt::format("the nodes are still fetching the records of the puts of {}; try again",
                      staged.Name())};
}

bool CatalogIsLost(const State& state, const StagedStep& staged) {
  return !staged.catalog.present() &&
         FindLostPage(state, *state.catalogs.FindEdition(staged.generation)) != nullptr;
}

bool MayNeedMoves(const State& state, const StagedStep& staged) {
  const CatalogRecord& record = state.catalogs.records.at(staged.generation);
  const auto has_changed = [&](const auto& part) {
    const Node& node = state.nodes[part.first];
    return !TakesPuts(node.state()) || node.domain != part.second.domain ||
           Sheds(staged, part.first);
  };
  const std::size_t crowded = record.summary.narrowest_crowded;
  if (state.by_racks && (record.summary.racks_changed_at != state.racks_changed_at ||
                         (crowded != 0 && RacksCanHold(state, crowded)))) {
    return true;
  }
  return record.summary.any_misplaced || std::ranges::any_of(record.summary.parts, has_changed) ||
         !IsWellPlaced(state, record.edition.value());
}

bool KeepsPagesOf(const State& state, const StagedStep& staged, NodeId node) {
  return !staged.catalog.present() &&
         state.catalogs.FindEdition(staged.generation)->holders.contains(node);
}

void EndEdition(State& state, const StagedStep& staged) {
  if (state.catalogs.FindEdition(staged.generation) == nullptr) return;
  CatalogRecord& record = state.catalogs.records.at(staged.generation);
  SetEdition(state, record, std::nullopt);
  ReckonCatalog(state, staged, record);
}

void ForgetCatalog(State& state, const StagedStep& staged) {
  state.refused = Refused::kNothing;
  Catalogs& all = state.catalogs;
  auto forgotten = all.records.extract(staged.generation);
  if (!forgotten) return;
  CatalogRecord& record = forgotten.mapped();
  SetEdition(state, record, std::nullopt);
  state.metadata_bytes -= record.metadata_bytes;
  state.settled_metadata -= record.settled_metadata;
  RepayBacklogLoan(state);
  Unlist(all, staged);
  state.changes->catalogs.insert(staged.generation);
  Check(!all.records.empty() || state.page_bytes == 0,
        "the catalogs' sums are those of their records");
}

}  // namespace sluice::core
