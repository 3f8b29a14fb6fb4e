#include "core/budget/dormancy.h"

#include <algorithm>
#include <ranges>

#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/budget/reckoning.h"
#include "core/records/metadata.h"
#include "core/streams/beginnings.h"
#include "core/streams/doubt.h"
#include "core/streams/order.h"
#include "core/streams/portable.h"
#include "core/streams/roster.h"
#include "core/windows/window.h"

namespace sluice::core {
namespace {

// However large they are, since their producers may be about to restart.
constexpr std::size_t kFinishedStreamsKept = 16;

// For the dormant streams, and as much again for the others before any goes dormant.
std::uint64_t ShareOfStreams(const State& state) { return OwnBudget(state) / 8; }

// The dormant streams' part of the state's `metadata_bytes`.
std::uint64_t DormantInBudget(const State& state) {
  return Excess(MetadataOf(state.dormant), state.dormant_loan_bytes);
}

// For a change to the dormant streams or their loan.
void ChangeDormant(State& state, const auto& change) {
  state.metadata_bytes -= DormantInBudget(state);
  change();
  state.metadata_bytes += DormantInBudget(state);
}

// Half a share ahead, since a look at the room walks all nodes.
void BorrowForDormant(State& state) {
  if (DormantInBudget(state) <= ShareOfStreams(state)) return;
  const std::uint64_t wanted =
      std::min(MetadataOf(state.dormant) - ShareOfStreams(state) / 2, MostDormantLoan(state));
  if (wanted <= state.dormant_loan_bytes) return;
  ChangeDormant(state, [&] { TrySetDormantLoan(state, wanted); });
}

Status CheckRoomForName(const State& state) {
  const std::uint64_t loan = std::max(MostDormantLoan(state), state.dormant_loan_bytes);
  if (state.dormant.streams >= kMaxDormantStreams ||
      MetadataOf(state.dormant) > ShareOfStreams(state) + loan) {
    return Fail(Code::kTooLarge,
                "the ledger remembers {} finished streams, and has no room for another name. Use "
                "an old name again, or run `sluice forget` once none of their puts can be repeated",
                state.dormant.streams);
  }
  if (DormantInBudget(state) <= 2 * ShareOfStreams(state)) return {};
  return Fail(Code::kBackpressure,
              "a new stream must wait: steps hold the memory that its name needs; release some");
}

// Streams with very many writers have borrowed for those, and are no sign that names abound.
std::uint64_t BorrowedByStreams(const State& state) {
  if (state.lendable_bytes == 0) return 0;
  std::uint64_t bytes = 0;
  for (const Stream& stream : std::views::values(state.streams)) {
    bytes += Excess(stream.metadata_bytes, ShareOfStreams(state));
  }
  return bytes;
}

// Keeps what its readers and a repeated put are answered by, and nothing that tells it from another
// stream with the same history.
void Strip(Stream& stream) {
  DropLeases(stream);
  for (PastRewind& rewind : stream.epochs.rewinds) rewind.token = {};
  for (Group& group : std::views::values(stream.news.groups)) group.declared_at = 0;
  for (Postponed& news : std::views::values(stream.news.postponed)) news.at = 0;
  ForgetWhenChanged(stream.subscriptions);
  stream.readers.withdrawn = {};
  stream.subscriptions.arrays_had = std::vector<std::uint32_t>();
  if (stream.parting_note) stream.parting_note = Bytes();
  stream.room = {};
  stream.lists.checked_cuts = std::vector<Digest>();
  stream.ending.reopened_at = stream.writers.opens_from = stream.dormancy.finished_at = 0;
  stream.writers.taken_at = 0;
  stream.newest.declared_at = stream.newest.expected_bytes = stream.metadata_bytes = 0;
  stream.late = {};
  stream.roll_call = {};
  if (stream.loss) stream.loss->kept = {};
  stream.ancestors = std::vector<Ancestor>();
  stream.disk = {.out_of_order_at = std::min<LogIndex>(stream.disk.out_of_order_at, 1)};
}

void MakeDormant(State& state, const std::string& name) {
  const auto entry = state.streams.find(name);
  Stream& stream = entry->second;
  while (!stream.steps.remembered.empty())
    ForgetRemembered(state, stream.steps.remembered.begin()->second);
  stream.dormancy.claim_lapsed = true;
  ReckonWindow(state, stream);
  state.metadata_bytes -= stream.metadata_bytes;
  state.stream_metadata_bytes -= stream.metadata_bytes;
  state.finished_streams.erase({stream.dormancy.finished_at, entry->first});

  Strip(stream);
  if (OwesNews(stream) || !stream.subscriptions.groups.empty()) stream.dormancy.name = entry->first;
  if (!stream.Unused() || !stream.subscriptions.empty())
    ChangeDormant(state, [&] { state.dormant.Add(HashOfName(entry->first), Encode(stream)); });
  state.dormant.added_at = state.index;
  state.streams.erase(entry);
  state.changes->room = true;
}

// An open stream may only be waiting for its model, and its groups count on what it remembers.
DormantStreams ThoseThatMayGoOn(const DormantStreams& dormant) {
  DormantStreams spared{.added_at = dormant.added_at};
  for (const DormantStreams::Record& record : std::views::values(dormant.records)) {
    const Stream stream = Decode<Stream>(record.encoded).value();
    const bool is_counted_on = !stream.dormancy.name.empty();
    if (is_counted_on && !stream.closed())
      spared.Add(HashOfName(stream.dormancy.name), record.encoded);
  }
  return spared;
}

}  // namespace

void ReckonStream(State& state, const std::string& name, Stream& stream) {
  KeepOneMissed(stream);
  if (stream.Finished()) stream.early_pins.waiting.clear();
  if (stream.closed()) NoteBeginning(state, stream, std::nullopt);
  const std::uint64_t before = std::exchange(stream.metadata_bytes, MetadataOf(stream, name));
  state.metadata_bytes += stream.metadata_bytes - before;
  state.stream_metadata_bytes += stream.metadata_bytes - before;
  stream.dormancy.claim_lapsed = stream.dormancy.claim_lapsed && stream.Finished();
  ReckonWindow(state, stream);
  if (stream.Finished() == (stream.dormancy.finished_at != 0)) return;
  if (stream.dormancy.finished_at == 0) {
    stream.dormancy.finished_at = state.index;
    state.finished_streams.emplace(stream.dormancy.finished_at, name);
    state.changes->room = true;  // Its window may count no longer.
  } else {
    state.finished_streams.erase({std::exchange(stream.dormancy.finished_at, 0), name});
  }
}

Stream Recall(const State& state, const std::string& name) {
  return Recall(state, HashOfName(name));
}

Stream Recall(const State& state, const NameHash& name) {
  const Bytes* record = state.dormant.Find(name);
  if (record == nullptr) {
    const Life life = state.dormant.forgotten_at;
    return {.life = life, .epochs = {.era = state.era}, .late = {.recalled_at = life}};
  }
  Stream stream = Decode<Stream>(*record).value();
  stream.dormancy.name = {};
  // Nothing is left to tell a late repeat by.
  stream.writers.opens_from = stream.readers.withdrawn.pins_from = stream.late.recalled_at =
      state.dormant.added_at;
  stream.disk.due = state.disk_due;
  if (stream.epochs.era != state.era) SalvageRecord(state, stream);
  return stream;
}

Status AddDormant(State& state, Stream stream, std::span<const NameHash> names) {
  stream.dormancy.claim_lapsed = true;
  Strip(stream);
  const Bytes encoded = Encode(stream);
  for (const NameHash& name : names) {
    if (Status room = CheckRoomForName(state); !room) return room;
    ChangeDormant(state, [&] { state.dormant.Add(name, encoded); });
    state.disk_due = state.dormant.added_at = state.index;
    BorrowForDormant(state);
  }
  return {};
}

Status MakeRoomForNewStream(State& state, bool dormant) {
  const auto past = [&](std::uint64_t bytes) {
    return state.streams.size() > kMaxStreams || state.stream_metadata_bytes > bytes;
  };
  while (past(ShareOfStreams(state)) && state.finished_streams.size() > kFinishedStreamsKept) {
    MakeDormant(state, state.finished_streams.begin()->second);
  }
  BorrowForDormant(state);
  if (Status named = dormant ? Status() : CheckRoomForName(state); !named) return named;
  const std::uint64_t budget = MetadataBudget(state);
  while (state.stream_metadata_bytes > budget - budget / 8 && ForgetOpens(state)) {
  }
  if (!past(budget - budget / 8) || !past(budget - budget / 8 + BorrowedByStreams(state))) {
    do {
      if (state.metadata_bytes <= budget || BorrowForNewStream(state)) return {};
    } while (ForgetOpens(state));
    state.refused = Refused::kNeeded;
    return Fail(Code::kBackpressure, "a new stream must wait: the ledger is full");
  }
  return Fail(Code::kTooLarge,
              "the ledger has no room for more than its {} streams; close some, or raise the "
              "nodes' --memory (the limit is {} streams)",
              state.streams.size() - 1, kMaxStreams);
}

bool HasRoomForNote(const State& state, std::uint64_t bytes) {
  const std::uint64_t cost = 2 * bytes;
  return bytes <= Mark::kMaxPartingBytes &&
         state.stream_metadata_bytes + cost <= ShareOfStreams(state) &&
         state.metadata_bytes + cost <= MetadataBudget(state);
}

void EndDormancy(State& state, const std::string& name) {
  ChangeDormant(state, [&] { state.dormant.Remove(HashOfName(name)); });
}

void RewriteDormant(State& state, const std::function<Bytes(ByteView)>& rewrite) {
  ChangeDormant(state, [&] {
    for (DormantStreams::Record& record : std::views::values(state.dormant.records)) {
      state.dormant.encoded_bytes -= record.encoded.size();
      record.encoded = rewrite(record.encoded);
      state.dormant.encoded_bytes += record.encoded.size();
    }
  });
}

Status Apply(State& state, const ForgetStreams& forget) {
  if (state.dormant.forgotten_at > forget.as_of) return {};
  if (state.era_began_at <= forget.as_of) state.may_lack_streams = false;
  if (state.doubted_before <= forget.as_of) state.doubted_before = 0;
  if (state.kept_files && state.kept_files->since <= forget.as_of) state.kept_files.reset();
  ChangeDormant(state, [&] {
    state.dormant = ThoseThatMayGoOn(state.dormant);
    state.dormant.forgotten_at = state.index;
    TrySetDormantLoan(state, 0);
  });
  BorrowForDormant(state);
  state.changes->room = true;
  return {};
}

bool ShedFinishedStreams(State& state, const Stream& spared) {
  const auto too_much = [&](std::uint64_t bytes) {
    return bytes + DormantInBudget(state) > ShareOfStreams(state);
  };
  if (!too_much(state.stream_metadata_bytes)) return false;  // Spares a full ledger the walk.
  const bool spares_floors = state.lendable_bytes > 0 && StreamsAreFew(state);
  std::vector<decltype(state.streams)::iterator> finished;
  std::uint64_t bytes = 0;
  for (const std::string& name : std::views::values(state.finished_streams)) {
    const auto entry = state.streams.find(name);
    if (&entry->second == &spared || (spares_floors && MayGoOn(entry->second))) continue;
    finished.push_back(entry);
    bytes += entry->second.metadata_bytes;
  }
  std::ranges::stable_sort(finished, std::greater(),
                           [](const auto& entry) { return entry->second.metadata_bytes; });
  const std::uint64_t before = bytes;
  for (const auto entry : finished) {
    if (!too_much(bytes)) break;
    bytes -= entry->second.metadata_bytes;
    MakeDormant(state, entry->first);
  }
  return bytes < before;
}

void NoteClaimLapsed(State& state, Stream& stream, LogIndex finished_at) {
  if (stream.room.crashed_at != 0 && stream.room.crashed_at == finished_at) {
    stream.room.floor_lapsed = state.changes->room = true;
  }
  if (stream.dormancy.finished_at != finished_at) return;
  stream.dormancy.claim_lapsed = true;
  state.changes->room = true;
}

void RenewClaim(State& state, const std::string& name, Stream& stream) {
  state.finished_streams.erase({std::exchange(stream.dormancy.finished_at, 0), name});
  stream.dormancy.claim_lapsed = false;
  ReckonStream(state, name, stream);
}

}  // namespace sluice::core
