#include "client/writing/batch.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "client/writing/bundle.h"
#include "client/writing/contents.h"
#include "transfer/memory/put_bytes.h"

namespace sluice::client {
namespace {

// Shorter parts are packed as one anyway, and one part can be sent from where it is.
constexpr std::uint64_t kShortPartBytes = 2 * kKiB;

bool HasOneArray(const PutCall* call) {
  const core::Layout& layout = call->contents->layout;
  return !layout.empty() && !call->contents->head && layout.back().arrays == 1 &&
         layout.front().first_array == layout.back().first_array;
}

// The ledger keeps puts of ascending arrays as one series. Puts of different arrays cannot meet, so
// no outcome depends on their order.
void SortByArray(std::span<PutCall*> calls) {
  const auto sortable = [](const PutCall* call) {
    return !call->seal && !call->bundle && HasOneArray(call);
  };
  const auto array = [](const PutCall* call) { return call->contents->layout[0].first_array; };
  for (auto first = calls.begin(); first != calls.end();) {
    const auto end = std::find_if_not(first, calls.end(), sortable);
    if (!std::ranges::is_sorted(first, end, {}, array))
      std::ranges::stable_sort(first, end, {}, array);
    first = std::find_if(end, calls.end(), sortable);
  }
}

// Takes out those that can share a table. Each array's first put of a spell goes with the other
// arrays' first, and so on.
std::vector<std::vector<PutCall*>> TakeJoinable(std::vector<PutCall*>& calls) {
  using Key = std::tuple<std::uint64_t, Digest, std::uint32_t>;
  std::map<Key, std::uint32_t> rounds;
  std::map<Key, std::vector<PutCall*>> by_round;
  for (PutCall* const call : calls) {
    if (!call->joinable) continue;
    const auto& [spell, list, array] = *call->joinable;
    by_round[{spell, list, rounds[{spell, list, array}]++}].push_back(call);
  }
  std::vector<std::vector<PutCall*>> groups;
  for (std::vector<PutCall*>& group : std::views::values(by_round)) {
    std::ranges::sort(group, {}, [](const PutCall* call) { return call->joinable->array; });
    if (group.size() == 1) group[0]->joinable.reset();
    if (group.size() > 1) groups.push_back(std::move(group));
  }
  std::erase_if(calls, [](const PutCall* call) { return call->joinable.has_value(); });
  return groups;
}

PutCall* FindCall(std::span<PutCall* const> line, std::uint64_t serial) {
  const auto found = std::ranges::lower_bound(line, serial, {}, &PutCall::serial);
  return found != line.end() && (*found)->serial == serial ? *found : nullptr;
}

}  // namespace

std::uint64_t BytesInBatch(const PutCall& call) {
  return call.bundle ? call.bundle->bytes() : core::BytesOf(call.contents->layout);
}

Batch::Batch(std::span<PutCall* const> calls, Rank participant, const core::Author& author) {
  std::vector<PutCall*> sorted(calls.begin(), calls.end());
  SortByArray(sorted);
  std::uint64_t total = 0;
  for (const PutCall* call : calls) total += BytesInBatch(*call);
  bytes_.resize(total);
  seats_.reserve(calls.size());
  std::uint64_t start = 0;
  for (const std::vector<PutCall*>& group : TakeJoinable(sorted))
    start = AddJoined(group, {.participant = participant, .author = author}, start);
  for (PutCall* const call : sorted) {
    if (call->bundle) {
      start = AddBundle(*call, {.participant = participant, .author = author}, start);
      continue;
    }
    const PutContents& contents = *call->contents;
    const ByteSpan own = ByteSpan(bytes_).subspan(start, core::BytesOf(contents.layout));
    if (!CopyBytes(contents, own) || !TakeFlaws(*call)) {
      call->alone = true;
      break;
    }
    core::Member member{.participant = participant,
                        .seal = call->seal,
                        .start = start,
                        .shared = call->shared,
                        .author = author,
                        .spent_ms = static_cast<std::uint32_t>(
                            call->seal && call->tries ? call->tries->Spent().count() : 0)};
    member.fixed = call->told_of_fixed();
    if (!own.empty()) {
      member.layout = contents.packed;
      member.contents = transfer::Fragment(own).DigestAt(0);
    }
    seats_.push_back({call->serial, std::move(member)});
    for (const transfer::PutJob::Part& part : contents.parts)
      start = AddPart(part.pattern.bytes(), part.grid, start);
  }
  bytes_.resize(start);
}

std::uint64_t Batch::AddJoined(std::span<PutCall* const> calls, core::Member member,
                               std::uint64_t start) {
  std::vector<const PutContents*> puts;
  std::vector<std::uint64_t> serials;
  for (const PutCall* call : calls) {
    const PutContents& own = *call->contents;
    // A draft's copy of an add is one run.
    const ByteView bytes(own.parts.front().base, core::BytesOf(own.layout));
    const Digest contents = transfer::Fragment(bytes).DigestAt(0);
    puts.empty() ? void(member.contents = contents) : member.Extend(contents);
    member.listed.push_back(own.packed.digest);
    puts.push_back(&own);
    serials.push_back(call->serial);
  }
  // Its table is smaller than theirs together.
  PutContents joined = JoinListed(*calls[0]->schema, calls[0]->joinable.value().list, puts).value();
  Check(start + core::BytesOf(joined.layout) <= bytes_.size() &&
            CopyBytes(joined, ByteSpan(bytes_).subspan(start)).has_value(),
        "copies have no flaws");
  member.start = start;
  member.layout = std::move(joined.packed);
  seats_.push_back({serials[0], std::move(member), static_cast<std::uint32_t>(calls.size()),
                    std::move(serials)});
  for (const transfer::PutJob::Part& part : joined.parts)
    start = AddPart(part.pattern.bytes(), part.grid, start);
  return start;
}

std::uint64_t Batch::AddBundle(const PutCall& call, const core::Member& blank,
                               std::uint64_t start) {
  const std::vector<const Bundle::Put*> order = call.bundle->InSeries();
  for (auto put = order.begin(); put != order.end();) {
    core::Member member = blank;
    member.start = start;
    core::Layout layout;
    for (; put != order.end() && core::MayFollow(layout, (*put)->array); ++put) {
      const ByteSpan bytes = ByteSpan(bytes_).subspan(start, (*put)->bytes);
      call.bundle->CopyOut(**put, bytes);
      const Digest contents = transfer::Fragment(ByteView(bytes)).DigestAt(0);
      layout.empty() ? void(member.contents = contents) : member.Extend(contents);
      core::Append(layout, (*put)->array, SizeOf((*put)->grid.dtype), (*put)->box);
      start = AddPart(bytes.size(), (*put)->grid, start);
    }
    member.layout = core::Pack(layout);
    const std::uint32_t puts = member.puts();
    seats_.push_back({call.serial, std::move(member), puts});
  }
  return start;
}

std::uint64_t Batch::AddPart(std::uint64_t bytes, packing::Grid grid, std::uint64_t start) {
  const bool is_short = bytes < kShortPartBytes;
  if (is_short) grid = {grid.dtype};
  if (is_short && !parts_.empty() && parts_.back().grid.dtype == grid.dtype &&
      parts_.back().grid.row == 0) {
    parts_.back().pattern.run_bytes += bytes;
  } else {
    parts_.push_back(
        {.base = bytes_.data() + start, .pattern = {.run_bytes = bytes}, .grid = grid});
  }
  return start + bytes;
}

std::size_t Batch::puts() const {
  std::size_t puts = 0;
  for (const Seat& seat : seats_) puts += seat.puts;
  return puts;
}

std::vector<core::Member> Batch::TakeMembers(std::span<PutCall* const> line, bool may_seal) {
  const auto has_left = [&](const Seat& seat) { return FindCall(line, seat.call) == nullptr; };
  if (std::erase_if(seats_, has_left) > 0 || !may_seal) {
    std::erase_if(seats_, [](const Seat& seat) { return seat.member.seal; });
  }
  std::vector<core::Member> members;
  members.reserve(seats_.size());
  for (Seat& seat : seats_) members.push_back(std::move(seat.member));
  return members;
}

std::vector<PutCall*> Batch::CallsOfPuts(std::span<PutCall* const> line) const {
  std::vector<PutCall*> calls;
  calls.reserve(puts());
  for (const Seat& seat : seats_) {
    if (seat.joined.empty()) calls.insert(calls.end(), seat.puts, FindCall(line, seat.call));
    for (const std::uint64_t serial : seat.joined) calls.push_back(FindCall(line, serial));
  }
  return calls;
}

}  // namespace sluice::client
