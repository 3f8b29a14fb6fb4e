#include "core/catalogs/catalog_rules.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "core/admission/grants.h"
#include "core/admission/room.h"
#include "core/budget/backlog_loan.h"
#include "core/budget/loan.h"
#include "core/budget/metadata.h"
#include "core/budget/metadata_room.h"
#include "core/catalogs/contents.h"
#include "core/steps/moves.h"

namespace sluice::core {
namespace {

// After any change to the record, or to the catalog's stage.
void ReckonCatalog(State& state, const Buffer& buffer, CatalogRecord& record) {
  const auto set = [](std::uint64_t& part, std::uint64_t& sum, std::uint64_t value) {
    sum += value - std::exchange(part, value);
  };
  Catalogs& all = state.catalogs;
  const bool away = buffer.catalog.stage == CatalogStage::kAway;
  const bool returning = buffer.catalog.stage == CatalogStage::kReturning;
  const std::uint64_t own = MetadataOf(record) + record.page_bytes;
  set(record.metadata_bytes, state.metadata_bytes, own + (returning ? buffer.whole_metadata : 0));
  set(record.settled_metadata, state.settled_metadata, own);
  RepayBacklogLoan(state);

  all.wanted.erase(buffer.generation);
  all.recalled.erase(buffer.generation);
  if (record.use != CatalogUse::kNone) (away ? all.wanted : all.recalled).insert(buffer.generation);
  state.changes->catalogs.insert(buffer.generation);
}

void SetEdition(State& state, CatalogRecord& record, std::optional<Edition> edition) {
  if (record.edition) state.disk_due = state.index;
  record.edition = std::move(edition);
  state.page_bytes -= record.page_bytes;
  record.page_bytes = record.edition ? PagesMetadata(state, record.edition->bytes) : 0;
  state.page_bytes += record.page_bytes;
}

// The catalogs that are returning or here for one use.
std::uint64_t RecalledFor(const State& state, CatalogUse use) {
  std::uint64_t bytes = 0;
  for (const Generation generation : state.catalogs.recalled) {
    if (state.catalogs.records.at(generation).use != use) continue;
    bytes += state.buffers.at(generation).whole_metadata;
  }
  return bytes;
}

// Whether the ledger has room for `more`, once it has borrowed what memory is spare. Repair leaves
// a quarter of the budget to the steps that are put meanwhile.
bool BorrowForCatalogs(State& state, CatalogUse use, std::uint64_t more, std::uint64_t most_loan) {
  const std::uint64_t total = state.metadata_bytes + state.promised_metadata + more;
  const std::uint64_t over =
      Excess(use == CatalogUse::kRepair ? total / 3 * 4 : total, MetadataBudget(state));
  if (over == 0) return true;
  if (state.loan_bytes + over > most_loan) return false;
  const std::int64_t spare =
      FreeRoom(state).all - BytesToBringOver(state) - Grants(state).KeptForNextSteps();
  return std::cmp_greater_equal(spare, over * Members(state)) && Borrow(state, over, 0);
}

bool MakeRoomToRecall(State& state, const Buffer& buffer, CatalogUse use) {
  const std::uint64_t others = RecalledFor(state, use);
  const auto total = [&] {
    return state.metadata_bytes + state.promised_metadata + buffer.whole_metadata;
  };
  const auto over = [&] { return Excess(total(), MetadataBudget(state)); };
  if (others > 0 && use == CatalogUse::kCall) return over() == 0;
  if (others > 0) {
    // One catalog's return, repair and writing overlap with another's.
    return others + buffer.whole_metadata <= kMostRecalledForRepair &&
           BorrowForCatalogs(state, use, buffer.whole_metadata, state.lendable_bytes / 8);
  }
  while (over() > 0 && (ForgetUnawaited(state, 0) || Borrow(state, over(), 0))) {
  }
  return true;
}

// Too few disks work for this catalog to leave as it should, and others must not wait for that. So
// the ledger borrows its room if it can, and it no longer counts against its use.
bool EndTurnWithoutLeaving(State& state, const Buffer& buffer) {
  CatalogRecord& record = state.catalogs.records.at(buffer.generation);
  if (!BorrowForCatalogs(state, record.use, 0, state.lendable_bytes)) return false;
  record.use = CatalogUse::kNone;
  ReckonCatalog(state, buffer, record);
  state.changes->room = true;
  return true;
}

// One that can no longer be finished must not keep others waiting.
void AbandonHopelessReturns(State& state) {
  for (const Generation generation : std::set(state.catalogs.recalled)) {
    Buffer& buffer = state.buffers.at(generation);
    CatalogRecord& record = state.catalogs.records.at(generation);
    if (buffer.catalog.present() || !FindUnreachablePage(state, record.edition.value())) continue;
    buffer.catalog.stage = CatalogStage::kAway;
    record.returned.clear();
    ReckonCatalog(state, buffer, record);
  }
}

void FinishReturn(State& state, Buffer& buffer, CatalogRecord& record) {
  Bytes whole;
  whole.reserve(record.edition.value().bytes);
  for (const auto& [number, page] : std::exchange(record.returned, {})) {
    whole.insert(whole.end(), page.begin(), page.end());
  }
  RestoreCatalog(state, buffer, whole);
  record.summary = {};
  if (!IsWellPlaced(state, record.edition.value())) {
    SetEdition(state, record, std::nullopt);
    state.rearranged_at = state.index;  // Until this is on disk, a reboot needs those pages.
  }
  state.Touch(buffer);
}

}  // namespace

void Apply(State& state, Buffer& buffer, const CutCatalog& cut) {
  const Edition* last = state.catalogs.FindEdition(buffer.generation);
  if (!buffer.complete() || !buffer.catalog.present() || buffer.catalog.returned_at > cut.as_of ||
      (last != nullptr && last->cut_at > cut.as_of)) {
    return;
  }
  if (!CanHoldEdition(state, cut.spared) &&
      (!state.catalogs.recalled.contains(buffer.generation) ||
       EndTurnWithoutLeaving(state, buffer) ||
       !CanHoldMakeshift(state, cut.spared, buffer.lasting()))) {
    return;
  }
  CatalogRecord& record = state.catalogs.records[buffer.generation];
  record.summary = {};  // Fragments may have moved since part of it was made.
  SetEdition(state, record, CutEdition(state, EncodeCatalog(buffer), cut.page_bytes, cut.spared));
  ReckonCatalog(state, buffer, record);
}

void Apply(State& state, Buffer& buffer, const ReportPages& report) {
  const Edition* edition = state.catalogs.FindEdition(buffer.generation);
  if (edition == nullptr || edition->cut_at != report.edition ||
      edition->checksum != report.checksum || !edition->holders.contains(report.node.node) ||
      state.FindNode(report.node) == nullptr || report.pages == PagesOnNode::kAwaited ||
      report.pages > PagesOnNode::kOffDisk) {
    return;
  }
  state.catalogs.records.at(buffer.generation).edition.value().holders.at(report.node.node) =
      report.pages;
  state.changes->catalogs.insert(buffer.generation);
  if (!buffer.catalog.present()) state.Touch(buffer);
}

void Apply(State& state, Buffer& buffer, const PutCatalogAway& command) {
  const Edition* edition = state.catalogs.FindEdition(buffer.generation);
  if (edition == nullptr || !buffer.catalog.present()) return;
  CatalogRecord& record = state.catalogs.records.at(buffer.generation);
  if (std::max(record.wanted_at, buffer.catalog.returned_at) > command.as_of ||
      !IsWellPlaced(state, *edition) || !IsWritten(state, *edition, buffer.lasting())) {
    return;
  }
  // The leader repeats the command for as long as the catalog is here.
  if (!SummariseMore(state, buffer, record.summary)) return ReckonCatalog(state, buffer, record);
  record.use = CatalogUse::kNone;
  record.left_at = state.index;
  DropCatalog(state, buffer);
  ReckonCatalog(state, buffer, record);
  state.Touch(buffer);
}

void Apply(State& state, Buffer& buffer, const WantCatalog& want) {
  const auto found = state.catalogs.records.find(buffer.generation);
  if (found == state.catalogs.records.end() || want.use > CatalogUse::kCall) return;
  CatalogRecord& record = found->second;
  record.wanted_at = state.index;
  if (buffer.catalog.present()) return;
  record.use = std::max(record.use, want.use);
  ReckonCatalog(state, buffer, record);
  state.changes->room = true;
}

void Apply(State& state, Buffer& buffer, const ReturnPage& returned) {
  if (buffer.catalog.stage != CatalogStage::kReturning) return;
  CatalogRecord& record = state.catalogs.records.at(buffer.generation);
  const std::vector<Edition::Page>& pages = record.edition.value().pages;
  if (returned.page >= pages.size() ||
      ChecksumOf(returned.bytes) != pages[returned.page].checksum) {
    return;
  }
  record.returned.try_emplace(returned.page, returned.bytes);
  if (record.returned.size() == pages.size()) FinishReturn(state, buffer, record);
  ReckonCatalog(state, buffer, record);
}

void RecallCatalogs(State& state) {
  if (state.changes->nodes || !state.changes->catalogs.empty()) AbandonHopelessReturns(state);
  for (const CatalogUse use : {CatalogUse::kCall, CatalogUse::kRepair}) {
    // Those that have been away the longest go first, so that all have their turns.
    std::vector<std::pair<LogIndex, Generation>> line;
    for (const Generation generation : state.catalogs.wanted) {
      const CatalogRecord& record = state.catalogs.records.at(generation);
      if (record.use == use) line.emplace_back(record.left_at, generation);
    }
    std::ranges::sort(line);
    for (const Generation generation : std::views::values(line)) {
      Buffer& buffer = state.buffers.at(generation);
      CatalogRecord& record = state.catalogs.records.at(generation);
      if (FindUnreachablePage(state, record.edition.value()) != nullptr) continue;
      if (!MakeRoomToRecall(state, buffer, use)) break;
      buffer.catalog.stage = CatalogStage::kReturning;
      ReckonCatalog(state, buffer, record);
    }
  }
}

Status NeedCatalog(State& state, Generation generation) {
  const auto live = state.buffers.find(generation);
  if (live == state.buffers.end() || live->second.catalog.present()) return {};
  Apply(state, live->second, WantCatalog{CatalogUse::kCall});
  return Fail(WhyNoCatalog(state, live->second));
}

Error WhyNoCatalog(const State& state, const Buffer& buffer) {
  const Edition& edition = *state.catalogs.FindEdition(buffer.generation);
  if (const Edition::Page* page = FindLostPage(state, edition)) {
    return {Code::kDataLost,
            fmt::format("{} is lost: the records of its puts are gone from all of nodes {}; "
                        "release it by its number to go on",
                        buffer.Name(), fmt::join(page->holders, ", ")),
            buffer.step};
  }
  if (const Edition::Page* page = FindUnreachablePage(state, edition)) {
    return {Code::kUnavailable,
            fmt::format("the records of the puts of {} are on nodes {}, of which none can give "
                        "them now; start those nodes",
                        buffer.Name(), fmt::join(page->holders, ", "))};
  }
  return {Code::kUnavailable,
          fmt::format("the nodes are still fetching the records of the puts of {}; try again",
                      buffer.Name())};
}

bool CatalogIsLost(const State& state, const Buffer& buffer) {
  return !buffer.catalog.present() &&
         FindLostPage(state, *state.catalogs.FindEdition(buffer.generation)) != nullptr;
}

bool MayNeedMoves(const State& state, const Buffer& buffer) {
  const CatalogRecord& record = state.catalogs.records.at(buffer.generation);
  const auto has_changed = [&](const auto& part) {
    const Node& node = state.nodes[part.first];
    return !TakesPuts(node.state()) || node.domain != part.second.domain ||
           Sheds(buffer, part.first);
  };
  return record.summary.any_misplaced || std::ranges::any_of(record.summary.parts, has_changed) ||
         !IsWellPlaced(state, record.edition.value());
}

bool KeepsPagesOf(const State& state, const Buffer& buffer, NodeId node) {
  return !buffer.catalog.present() &&
         state.catalogs.FindEdition(buffer.generation)->holders.contains(node);
}

void EndEdition(State& state, const Buffer& buffer) {
  if (state.catalogs.FindEdition(buffer.generation) == nullptr) return;
  CatalogRecord& record = state.catalogs.records.at(buffer.generation);
  SetEdition(state, record, std::nullopt);
  ReckonCatalog(state, buffer, record);
}

void ForgetCatalog(State& state, const Buffer& buffer) {
  Catalogs& all = state.catalogs;
  auto forgotten = all.records.extract(buffer.generation);
  if (!forgotten) return;
  CatalogRecord& record = forgotten.mapped();
  SetEdition(state, record, std::nullopt);
  state.metadata_bytes -= record.metadata_bytes;
  state.settled_metadata -= record.settled_metadata;
  RepayBacklogLoan(state);
  all.wanted.erase(buffer.generation);
  all.recalled.erase(buffer.generation);
  state.changes->catalogs.insert(buffer.generation);
  Check(!all.records.empty() || state.page_bytes == 0,
        "the catalogs' sums are those of their records");
}

}  // namespace sluice::core
