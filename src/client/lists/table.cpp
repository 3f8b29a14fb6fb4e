#include "client/lists/table.h"

#include "base/codec.h"
#include "base/text.h"
#include "client/lists/alike.h"
#include "transfer/memory/converted.h"
#include "transfer/memory/packed_copy.h"

namespace sluice::client {
namespace {

using Part = transfer::PutJob::Part;

Part PartOf(const Bytes& bytes) { return {bytes.data(), {.run_bytes = bytes.size()}}; }

void AddArrays(std::span<const Numbered<Source>> group, std::span<const ArraySpec> arrays,
               std::vector<Part>& parts) {
  const Source* last = nullptr;
  geometry::Strided pattern;
  for (const auto& [number, piece] : group) {
    const ArraySpec& array = arrays[number];
    const bool as_last = last != nullptr && last->strides == piece->strides &&
                         last->dtype == piece->dtype &&
                         &last->list.sorted() == &piece->list.sorted();
    if (!as_last) {
      pattern = PatternOf(SelectionOf(*piece, array.shape).spreads(), SizeOf(piece->dtype));
    }
    parts.push_back(StoredPart(*piece, array, pattern));
    last = piece;
  }
}

// The arrays that it describes are the parts from `first_part` on.
Status AddTable(TableHead head, const std::vector<Part>& lists, std::vector<Digest> names,
                std::size_t first_part, PutContents& contents) {
  head.lists = lists.size();
  contents.head = std::make_shared<const Bytes>(Encode(head));
  contents.parts.push_back(PartOf(*contents.head));
  contents.parts.insert(contents.parts.end(), lists.begin(), lists.end());
  contents.table_parts = 1 + lists.size();

  names.push_back(DigestOf(*contents.head));
  core::Listing listing{.name = DigestOf(Encode(names))};
  const std::span<const Part> parts = contents.parts;
  for (const Part& part : parts.subspan(first_part)) listing.bytes += part.pattern.bytes();
  for (const Part& part : parts.last(contents.table_parts)) {
    listing.table_bytes += part.pattern.bytes();
  }
  if (listing.table_bytes > kMaxTableBytes) {
    return Fail(Code::kTooLarge, "the index lists of one put take {}; the limit is {}",
                FormatSize(listing.table_bytes), FormatSize(kMaxTableBytes));
  }
  core::Append(contents.layout, listing);
  return {};
}

void NoteSources(const Schema& schema, const std::vector<Source>& all,
                 std::span<const Numbered<Source>> added, PutContents& contents) {
  if (!schema.has_fixed()) return;
  for (const Numbered<Source>& each : added) contents.sources.push_back(each.piece - all.data());
}

Status AddListed(const Schema& schema, Rank participant, const std::vector<Source>& all,
                 std::span<const Numbered<Source>> pieces, PutContents& contents) {
  const std::vector<ArraySpec>& arrays = schema.declaration().arrays;
  const auto key_of = [&](const Numbered<Source>& each) {
    const Digest& list = each.piece->list.sorted().name;
    return Key(*each.piece, arrays[each.array]).Add(list.low, list.high).digest();
  };
  const std::size_t first_part = contents.parts.size();
  TableHead head{.participant = participant};
  boost::unordered_flat_map<Digest, std::uint32_t> numbers;
  std::vector<Part> lists;
  std::vector<Digest> names;
  for (const auto& group : GroupAlike(pieces, key_of)) {
    const Source& first = *group.front().piece;
    const SortedList& list = first.list.sorted();
    const auto [number, is_new] = numbers.try_emplace(list.name, lists.size());
    if (is_new) {
      lists.push_back(PartOf(list.packed));
      names.push_back(list.name);
    }
    head.entries.push_back({ArraysOf(group), number->second, first.axis, list.axes, first.box});
    head.entries.back().box.count[first.axis] = list.indices.size();
    AddArrays(group, arrays, contents.parts);
    NoteSources(schema, all, group, contents);
  }
  return AddTable(std::move(head), lists, std::move(names), first_part, contents);
}

}  // namespace

Bytes PutContents::Table() const {
  return transfer::Pack(std::span(parts).last(table_parts)).first;
}

// Of all its parts, since the writer's next put may use them again.
Status PutContents::TakeFlaws() const {
  Status all;
  for (const Part& part : parts) {
    Status own = part.converted ? part.converted->TakeOverflow() : Status();
    if (own && part.copy) own = part.copy->Soundness();
    if (!own) all = std::move(own);
  }
  return all;
}

Result<PutContents> ContentsOf(const Schema& schema, Rank participant,
                               const std::vector<Source>& pieces) {
  Result<std::vector<Numbered<Source>>> checked = CheckPieces(schema, pieces);
  if (!checked) return Fail(std::move(checked.error()));
  const auto may_overlap = [](const Numbered<Source>& a, const Numbered<Source>& b) {
    return a.array == b.array && (a.piece->list || b.piece->list);
  };
  PutContents contents;
  contents.may_overlap = std::ranges::adjacent_find(*checked, may_overlap) != checked->end();
  const std::vector<Numbered<Source>> listed =
      TakeOut(*checked, [](const Numbered<Source>& each) { return bool{each.piece->list}; });

  contents.parts.reserve(checked->size());
  for (const auto& [number, piece] : *checked) {
    const ArraySpec& array = schema.declaration().arrays[number];
    core::Append(contents.layout, number, SizeOf(array.dtype), piece->box);
    contents.parts.push_back(StoredPart(*piece, array));
  }
  NoteSources(schema, pieces, *checked, contents);
  if (listed.empty()) return contents;
  return AddListed(schema, participant, pieces, listed, contents).map([&] {
    return std::move(contents);
  });
}

Result<PutContents> JoinListed(const Schema& schema, const Digest& list,
                               std::span<const PutContents* const> puts) {
  const std::vector<ArraySpec>& arrays = schema.declaration().arrays;
  const auto may_follow = [&](const TableEntry& first, const TableEntry& next) {
    const ArraySpec& one = arrays[first.arrays[0]];
    const ArraySpec& other = arrays[next.arrays[0]];
    return first.box == next.box && first.axis == next.axis && first.axes == next.axes &&
           one.shape == other.shape && SizeOf(one.dtype) == SizeOf(other.dtype);
  };
  PutContents joined;
  TableHead head;
  std::vector<std::vector<std::int64_t>> numbers;  // For each entry.
  for (const PutContents* put : puts) {
    TableHead own = Decode<TableHead>(*put->head).value();
    TableEntry& entry = own.entries.front();
    const std::int64_t array = entry.arrays[0];
    if (head.entries.empty() || !may_follow(head.entries.back(), entry)) {
      head.entries.push_back(std::move(entry));
      numbers.emplace_back();
    }
    numbers.back().push_back(array);
    head.participant = own.participant;
    joined.parts.push_back(put->parts.front());
  }
  for (std::size_t at = 0; at < numbers.size(); ++at)
    head.entries[at].arrays = geometry::Picks(std::move(numbers[at]));
  // The empty name tells it from one put of the same arrays.
  return AddTable(std::move(head), {puts.front()->parts.back()}, {list, Digest{}}, 0, joined)
      .map([&] {
        joined.packed = core::Pack(joined.layout);
        return std::move(joined);
      });
}

}  // namespace sluice::client
