// Reading the tables of a step's index lists: for a consumer to plan its gets, and for the producer
// that completes the step to check them. In a step of many ranks, excerpts.cpp spares them that.
#include <algorithm>

#include "client/carriers/fetch.h"
#include "client/lists/coverage.h"
#include "client/pieces/plan_pages.h"
#include "client/tables/step_lists.h"
#include "geometry/box.h"

namespace sluice::client {
namespace {

auto Nonsense() { return Fail(Code::kSystem, "a node sent a plan that makes no sense"); }

}  // namespace

struct StepLists::Table {
  Digest layout;
  core::Patch listing;
  Bytes bytes;     // None if it is lost.
  Digest place{};  // Of its put.
};

Steps<CutPtr> StepLists::CutOf(Tries& tries, StepState& step, Lookup lookup) {
  if (!step.listed_cut) co_return std::make_shared<KnownCut>(step.schema);
  if (CutPtr known = known_cuts_.Find(*step.listed_cut)) co_return known;
  const Digest name =
      DigestOf(Encode(std::pair(step.reader->stream, std::pair(step.pin.step, step.fingerprint))));
  CutTurn turn(loop_, awaited_cuts_, tries, *step.listed_cut, name);
  auto awaited = turn.Await();
  const CutPtr given = co_await awaited;
  if (given) co_return given;

  auto known = std::make_shared<KnownCut>(step.schema);
  Result<std::vector<Table>> tables = co_await ReadTables(tries, lookup, known->lost);
  if (!tables) co_return Fail(tables.error());
  auto joining = JoinTables(*tables, known->cut);
  const Status joined = co_await joining;
  if (!joined) co_return Fail(joined.error());
  auto located = BoxesAmong(lookup, *step.schema, known->cut.ListedArrays());
  const Result<std::vector<core::Patch>> boxes = co_await located;
  if (!boxes) co_return Fail(boxes.error());
  known->NoteBoxes(*boxes);
  if (!known->lost) known_cuts_.Keep(*step.listed_cut, known);
  turn.Share(known);
  co_return known;
}

Steps<void> StepLists::CheckLists(Tries& tries, const WriterState& writer, PutCall& call,
                                  const wire::Commit& commit, const PutContents& contents,
                                  const wire::Outcome& asked) {
  LogIndex index = asked.index;
  const Lookup lookup{
      writer.stream, index, [&](core::Layout wanted, const auto& /*layouts*/) {
        return Inspect(tries, {writer.stream, writer.epoch, call.step, index, std::move(wanted)},
                       commit.generation);
      }};
  const directory::Subject subject{writer.stream, call.step, index, asked.to_check.value(),
                                   DirectoryPartsFor(call.schema->declaration())};
  if (subject.parts > 0) {
    const Result<bool> apart = co_await CheckByDirectory(lookup, call, subject, commit, contents);
    if (!apart) co_return Fail(apart.error());
    if (*apart) {
      call.checked_cut = asked.to_check;
      call.lists_lost = false;
      co_return Status();
    }
  }
  KnownCut known(call.schema);
  Cut& cut = known.cut;
  Result<std::vector<Table>> tables = co_await ReadTables(tries, lookup, known.lost);
  if (!tables) co_return Fail(tables.error());
  // An earlier try of this put may have been committed.
  if (contents.head && commit.layout &&
      std::ranges::count(*tables, commit.layout->digest, &Table::layout) == 0) {
    tables->push_back({commit.layout->digest, contents.layout.back(), contents.Table()});
  }
  auto joining = JoinTables(*tables, cut);
  const Status joined = co_await joining;
  if (!joined) co_return joined;
  auto located = BoxesAmong(lookup, *call.schema, cut.ListedArrays());
  Result<std::vector<core::Patch>> boxes = co_await located;
  if (!boxes) co_return Fail(boxes.error());
  boxes->insert(boxes->end(), contents.layout.begin(), contents.layout.end());
  auto checking = background_.Run([&] { return CheckDisjoint(cut, *boxes); });
  const Status apart = co_await checking;
  co_return apart.map([&] {
    call.checked_cut = asked.to_check;
    call.lists_lost = known.lost.has_value();
  });
}

Steps<core::Plan> StepLists::Inspect(Tries& tries, wire::Inspect inspect, Generation generation) {
  const core::Layout wanted = std::move(inspect.wanted);
  PlanPages pages(wanted);
  while (!pages.done()) {
    inspect.wanted = pages.NextWanted();
    inspect.from = pages.bookmark();
    auto asked = liaison_.Ask<core::Plan>(tries.Left(), inspect);
    Result<core::Plan> page = co_await asked;
    if (!page) co_return page;
    if (page->generation != generation) {
      co_return Fail(Code::kUnavailable,
                     "it was declared afresh during a check of its index lists");
    }
    if (Status added = pages.Add(*std::move(page)); !added) co_return Fail(added.error());
  }
  co_return pages.Take();
}

Steps<std::vector<StepLists::Table>> StepLists::ReadTables(Tries& tries, const Lookup& lookup,
                                                           std::optional<Error>& lost) {
  auto located = lookup.locate(core::AllListings(), {});
  Result<core::Plan> plan = co_await located;
  if (!plan) co_return Fail(plan.error());
  std::vector<Table> tables;
  for (const auto& [wanted, put, stored] : plan->matches) {
    const std::optional<core::Listing> listing = core::ListingOf(stored);
    if (!listing || listing->table_bytes > kMaxTableBytes || put >= plan->layouts.size() ||
        put >= plan->puts.size() || !plan->puts[put].striping.Valid() ||
        stored.offset > stored.end() || stored.end() > plan->puts[put].striping.bytes) {
      co_return Nonsense();
    }
    tables.push_back({plan->layouts[put], stored, Bytes(listing->table_bytes),
                      DigestOf(Encode(std::pair(std::pair(plan->generation, plan->StartOf(put)),
                                                plan->puts[put])))});
  }
  tables_read_ += tables.size();
  // To find the lost ones takes a few round trips for each, so a repeated call goes on from there.
  if (std::exchange(lost_tables_in_, gateway_.map_version()) != gateway_.map_version()) {
    lost_tables_.clear();
    suspects_.clear();
  }
  for (Table& table : tables) {
    const auto known = lost_tables_.find(table.place);
    if (known == lost_tables_.end()) continue;
    table.bytes.clear();
    lost = known->second;
  }
  const auto rest =
      std::ranges::stable_partition(tables, [](const Table& table) { return table.bytes.empty(); });
  if (!rest.empty()) {
    const Status read = co_await FetchTables(tries, lookup, std::span(rest), lost);
    if (!read) co_return Fail(read.error());
  }
  for (const Table& table : tables) {
    lost_tables_.erase(table.place);
    suspects_.erase(table.place);
  }
  std::erase_if(tables, [](const Table& table) { return table.bytes.empty(); });
  co_return tables;
}

Steps<void> StepLists::JoinTables(std::span<Table> tables, Cut& cut) {
  std::uint64_t bytes = 0;
  for (const Table& table : tables) bytes += table.bytes.size();
  const auto join = [tables, &cut]() -> Status {
    for (Table& table : tables) {
      Status added = cut.Add(table.layout, table.listing, std::exchange(table.bytes, {}));
      if (!added) return added;
    }
    cut.FindFamilies();
    return {};
  };
  return background_.Run(join, bytes);
}

Steps<void> StepLists::FetchTables(Tries& tries, const Lookup& lookup, std::span<Table> tables,
                                   std::optional<Error>& lost) {
  const auto has_failed_among_as_few = [&](const Table& table) {
    const auto suspect = suspects_.find(table.place);
    return suspect != suspects_.end() && suspect->second <= tables.size();
  };
  if (std::ranges::none_of(tables, has_failed_among_as_few)) {
    auto fetched = Fetch(liaison_, carrier_, tries, lookup.stream, {}, lookup.index,
                         [&] { return PrepareTables(lookup, tables); });
    const Status all = co_await fetched;
    // An error that names a step is the ledger's, and concerns every table.
    if (all || all.error().code != Code::kDataLost || all.error().step) co_return all;
    if (tables.size() == 1) {
      tables.front().bytes.clear();
      lost = all.error();
      lost_tables_.emplace(tables.front().place, all.error());
      co_return Status();
    }
    for (const Table& table : tables) suspects_[table.place] = tables.size();
  }
  const std::size_t half = tables.size() / 2;
  auto first = FetchTables(tries, lookup, tables.first(half), lost);
  const Status read = co_await first;
  if (!read) co_return read;
  auto second = FetchTables(tries, lookup, tables.subspan(half), lost);
  co_return co_await second;
}

Steps<transfer::GetJob> StepLists::PrepareTables(const Lookup& lookup, std::span<Table> tables) {
  std::vector<Digest> layouts(tables.size());
  std::ranges::transform(tables, layouts.begin(), &Table::layout);
  auto located = lookup.locate(core::AllListings(), layouts);
  Result<core::Plan> plan = co_await located;
  if (!plan) co_return Fail(plan.error());
  boost::unordered_flat_map<Digest, std::size_t> puts;
  for (const Digest& layout : plan->as_before ? layouts : plan->layouts) {
    puts.emplace(layout, puts.size());
  }
  transfer::GetJob job{.generation = plan->generation, .on_flash = plan->on_flash};
  for (auto& [layout, listing, bytes, place] : tables) {
    const auto put = puts.find(layout);
    if (put == puts.end() || put->second >= plan->puts.size()) co_return Nonsense();
    directory::WantTable(job, plan->puts[put->second], plan->StartOf(put->second), listing, bytes);
  }
  co_return job;
}

Steps<std::vector<core::Patch>> StepLists::BoxesAmong(const Lookup& lookup, const Schema& schema,
                                                      std::vector<std::uint32_t> arrays) {
  std::vector<core::Patch> boxes;
  core::Layout wanted;
  for (const std::uint32_t array : arrays) {
    const ArraySpec& spec = schema.declaration().arrays[array];
    core::Append(wanted, array, SizeOf(spec.dtype), geometry::Whole(spec.shape));
  }
  if (wanted.empty()) co_return boxes;
  auto located = lookup.locate(wanted, {});
  Result<core::Plan> plan = co_await located;
  if (!plan) co_return Fail(plan.error());
  if (Status sound = CheckPlan(schema, wanted, *plan, plan->matches); !sound) {
    co_return Fail(sound.error());
  }
  for (core::Plan::Match& match : plan->matches) boxes.push_back(std::move(match.stored));
  co_return boxes;
}

}  // namespace sluice::client
