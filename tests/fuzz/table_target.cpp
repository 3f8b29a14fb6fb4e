// The tables of index lists, which a client reads from other clients' puts and then follows.
#include "client/lists/coverage.h"
#include "client/lists/listed_get.h"
#include "directory/cell_index.h"
#include "fuzz/target.h"

namespace sluice::fuzz {
namespace {

using geometry::Picks;

// The lists are kept packed, so that the fuzzer can also break their encoding.
struct Put {
  client::TableHead head;
  std::vector<Bytes> lists;
  std::uint64_t array_bytes = 0;
};
using Puts = std::vector<Put>;

std::shared_ptr<const client::Schema> SchemaOfStep() {
  return client::Schema::Of({.arrays = {{"a", DType::kFloat32, {2, 4, 3}, FillValue(0.F)},
                                        {"b", DType::kFloat32, {2, 4, 3}},
                                        {"c", DType::kFloat64, {5}}},
                             .consumers = {{"g", 1}}})
      .value();
}

// Reads the piece as the cut says, from puts of these sizes that are all zeros.
void Follow(const std::shared_ptr<client::KnownCut>& known, const std::vector<std::uint64_t>& sizes,
            const Target& piece) {
  const std::vector pieces{piece};
  const auto checked = client::CheckPieces(known->cut.schema(), pieces).value();
  const client::ListedGet get(known, checked);
  const auto job = get.Prepare({.puts = std::vector<Placement>(get.layouts().size())}, {});
  if (!job) return;
  for (const auto& [put, source, base, target, from, limit, total] : job->parts) {
    Check(source.Within(0, target.bytes(), sizes[get.layouts()[put].low]), "a read is in its put");
    geometry::Scatter(Bytes(target.bytes()), base, target, 0);
  }
  get.Finish();
}

bool BandsFindOverlap(const directory::Excerpts& excerpts) {
  std::map<directory::Numbering, directory::CellIndex> indexes;
  for (const auto& [numbering, excerpt] : excerpts) {
    Check(indexes[numbering].Add(excerpt).has_value(), "a directory takes any sound table");
  }
  return std::ranges::any_of(indexes, [](auto& each) {
    each.second.Sort();
    return each.second.FindOverlap().has_value();
  });
}

bool Accepts(const Puts& puts) {
  const auto known = std::make_shared<client::KnownCut>(SchemaOfStep());
  known->with_boxes.resize(3);
  std::vector<std::uint64_t> sizes;
  directory::Excerpts excerpts;
  const std::vector<ArraySpec>& arrays = known->cut.schema().declaration().arrays;
  for (const auto& [head, lists, array_bytes] : puts) {
    Bytes table = Encode(head);
    for (const Bytes& list : lists) codec::Writer(table).Write(list);
    core::Layout layout;
    core::Append(layout, {{}, table.size(), table.size() + array_bytes});
    if (!known->cut.Add({sizes.size()}, layout.back(), table)) return false;
    const directory::Table read = directory::ReadTable(arrays, layout.back(), table).value();
    std::ranges::move(ExcerptsOf(read, {sizes.size()}, arrays), std::back_inserter(excerpts));
    sizes.push_back(array_bytes);
  }
  known->cut.FindFamilies();
  // A reader relies on the check for its answers, but not for its memory.
  std::vector<float> memory(18);
  const IndexList list = IndexList::Of(std::vector<std::int64_t>{11, 2, -1, 2, 7, 0}, 2).value();
  for (const char* array : {"a", "b"}) {
    Follow(known, sizes, {array, {{0, 1, 0}, {2, 3, 3}}, DType::kFloat32, memory.data()});
    Follow(known, sizes, {array, {{0, 0}, {2, 6}}, DType::kFloat32, memory.data(), {}, list, 1});
  }
  std::ignore = client::HolesOf(known->cut, 0, {});
  const bool apart = client::CheckDisjoint(known->cut, {}).has_value();
  client::Cut joined(SchemaOfStep());
  Check(joined.Join(excerpts) && client::CheckDisjoint(joined, {}).has_value() == apart,
        "excerpts say what their tables do");
  Check(!apart || !BandsFindOverlap(excerpts), "a band finds no overlap where there is none");
  return apart;
}

Put PutOf(std::vector<std::int64_t> arrays, std::vector<std::int64_t> indices, std::uint32_t axes,
          Box box, std::uint64_t array_bytes) {
  return {{.lists = 1, .entries = {{Picks(std::move(arrays)), 0, 1, axes, std::move(box)}}},
          {Picks(std::move(indices)).Packed()},
          array_bytes};
}

Corpus<Puts> Tables() {
  const Box rows{{0, 0, 0}, {2, 2, 3}};
  const Put evens = PutOf({0, 1}, {0, 2}, 1, rows, 96);
  const Put odds = PutOf({0, 1}, {1, 3}, 1, rows, 96);
  return {{{evens, odds}, {evens, PutOf({1}, {3, 5, 10}, 2, {{1, 0}, {1, 3}}, 12)}},
          {{evens, evens},
           {odds, odds},
           {PutOf({0, 1}, {0, 4}, 1, rows, 96)},
           {PutOf({0, 2}, {0, 2}, 1, rows, 96)},
           {PutOf({0, 3}, {0, 2}, 1, rows, 96)},
           {PutOf({0, 1}, {0, 2}, 3, rows, 96)},
           {PutOf({0, 1}, {0, 2}, 1, rows, 92)}}};
}

}  // namespace

FuzzTarget TableTarget() { return StructuredTarget("table", Accepts, Tables); }

}  // namespace sluice::fuzz
