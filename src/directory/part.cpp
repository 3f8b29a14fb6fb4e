#include "directory/part.h"

namespace sluice::directory {
namespace {

constexpr std::uint64_t kPageBytes = 128 * kKiB;
// Tables are fetched and unpacked so much at a time, and each counts as a little more than it has.
constexpr std::uint64_t kBatchBytes = 512 * kKiB;
constexpr std::uint64_t kBytesToFetchTable = 512;

std::uint64_t TableBytesOf(const ShareSources::Put& put) {
  return core::ListingOf(put.listing).value_or(core::Listing()).table_bytes;
}

}  // namespace

Status Part::Add(const Numbering& numbering, const Excerpt& excerpt) {
  CellIndex& index = numbered_[numbering].index;
  bytes_ -= index.bytes();
  const Status added = index.Add(excerpt);
  bytes_ += index.bytes();
  return added.and_then(make_room_);
}

void Part::Sort() {
  bytes_ = 0;
  for (auto& [numbering, numbered] : numbered_) {
    numbered.index.Sort();
    bytes_ += numbered.index.bytes();
  }
}

io::Coroutine<Status> Part::MakeShare(transfer::DataPath& path, ShareSources sources) {
  for (std::span<ShareSources::Put> left = sources.puts; !left.empty();) {
    std::size_t count = 0;
    std::uint64_t batch_bytes = 0;
    while (count < left.size() && batch_bytes < kBatchBytes) {
      batch_bytes += TableBytesOf(left[count++]) + kBytesToFetchTable;
    }
    // A list is unpacked whole, and may take 8 bytes an index and 16 a run for each stored byte.
    batch_bytes += 24 * TableBytesOf(std::ranges::max(left.first(count), {}, TableBytesOf));
    bytes_ += batch_bytes;
    if (Status room = make_room_(); !room) co_return room;
    auto reading = ReadTables(path, sources, left.first(count));
    const Status read = co_await reading;
    if (!read) co_return read;
    bytes_ -= batch_bytes;
    left = left.subspan(count);
  }
  Sort();
  co_return Status();
}

io::Coroutine<Status> Part::ReadTables(transfer::DataPath& path, const ShareSources& sources,
                                       std::span<ShareSources::Put> puts) {
  std::vector<Bytes> tables;
  transfer::GetJob job{.generation = sources.generation, .on_flash = sources.on_flash};
  for (ShareSources::Put& put : puts) {
    WantTable(job, std::move(put.placement), put.start, put.listing,
              tables.emplace_back(TableBytesOf(put)));
  }
  io::Signal<Status> done;
  const auto fetching = path.Get(std::move(job), done.Setter());
  const Status fetched = co_await done;
  if (!fetched) co_return fetched;
  for (std::size_t at = 0; at < puts.size(); ++at) {
    const Result<Table> table = ReadTable(sources.arrays, puts[at].listing, tables[at]);
    if (!table) co_return Fail(table.error());
    for (const auto& [numbering, excerpt] : ExcerptsOf(*table, puts[at].layout, sources.arrays)) {
      for (const TableEntry& entry : excerpt.entries) {
        numbered_[numbering].arrays.insert(entry.arrays.values().begin(),
                                           entry.arrays.values().end());
      }
      if (Status added = Add(numbering, excerpt); !added) co_return added;
    }
  }
  co_return Status();
}

io::Coroutine<Status> Part::MakeBand(transfer::DataPath& path, Subject subject,
                                     std::uint32_t band) {
  const Enquiry shares(path, std::move(subject), Question::Of::kShare);
  auto gathering =
      shares.ForEachPart(band, std::bind_front(&Part::Gather, this, std::cref(shares), band));
  const Status gathered = co_await gathering;
  co_return gathered.map([this] { Sort(); });
}

io::Coroutine<Status> Part::Gather(const Enquiry& shares, std::uint32_t band, std::uint32_t share) {
  auto asked = shares.Ask(share, Question::For::kNumberings);
  const Result<Answer> answer = co_await asked;
  if (!answer) co_return Fail(answer.error());
  for (const auto& [numbering, arrays] : answer->numberings) {
    if (std::uint64_t{numbering.axis} + numbering.axes > numbering.shape.size()) {
      co_return SenselessLists();
    }
    numbered_[numbering].arrays.insert(arrays.values().begin(), arrays.values().end());
    auto collecting = shares.Collect(share, numbering, Join({AllOf(numbering)}), band,
                                     std::bind_front(&Part::Add, this, numbering));
    const Status collected = co_await collecting;
    if (!collected) co_return collected;
  }
  co_return Status();
}

Answer Part::AnswerTo(const Question& question) const {
  Answer answer;
  if (question.what == Question::For::kCells) {
    Excerpt& excerpt = answer.excerpts.emplace_back(question.numbering, Excerpt()).second;
    if (const auto found = numbered_.find(question.numbering); found != numbered_.end()) {
      excerpt = found->second.index.Extract(question.cells, kPageBytes, answer.rest);
    }
    return answer;
  }
  for (const auto& [numbering, numbered] : numbered_) {
    const auto& [arrays, index] = numbered;
    answer.numberings.emplace_back(numbering, geometry::Picks({arrays.begin(), arrays.end()}));
    if (question.what != Question::For::kOverlap || !answer.excerpts.empty()) continue;
    if (const std::optional<std::int64_t> cell = index.FindOverlap()) {
      answer.excerpts.emplace_back(
          numbering, index.Extract(Cells({*cell, *cell + 1}), kPageBytes, answer.rest));
    }
  }
  return answer;
}

}  // namespace sluice::directory
