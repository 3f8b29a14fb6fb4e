// A put whose step has room takes along the small ones that wait behind it. See batch.h.
#include <algorithm>
#include <ranges>

#include "client/writing/batch.h"
#include "client/writing/bundle.h"
#include "client/writing/contents.h"
#include "client/writing/cutting.h"
#include "client/writing/draft.h"
#include "client/writing/put_buffer.h"
#include "client/writing/settling.h"
#include "client/writing/writing.h"
#include "io/timeline.h"

namespace sluice::client {
namespace {

// So that its command stays far below any limit on requests.
constexpr std::size_t kMostPatches = kMostInBatch;
constexpr std::uint64_t kMostSharedBytes = 256 * kKiB;

// Gives the call its contents, unless it has to see to that itself.
bool GiveContents(WriterState& writer, PutCall& call, const std::shared_ptr<const Schema>& schema) {
  if (call.alone || !call.valid || (call.schema && call.schema->digest() != schema->digest()))
    return false;
  if (call.buffer && !call.buffer->filled()) return false;
  if (call.buffer && !call.contents) call.buffer->StandIn(call);
  if (call.contents) return true;
  if (!AreSmall(call.pieces)) return false;
  call.schema = schema;
  Result<PutContents> contents =
      CutFirst(writer, call).and_then([&] { return ArrangePut(call, writer.participant); });
  if (!contents) call.valid = Fail(std::move(contents.error()));
  if (!contents || contents->may_overlap) return false;
  call.contents = std::make_shared<const PutContents>(*std::move(contents));
  return true;
}

bool Prepare(WriterState& writer, PutCall& call, const std::shared_ptr<const Schema>& schema) {
  return GiveContents(writer, call, schema) && !MayBeCutOtherwise(writer, call) &&
         CheckNoneOmitted(writer, call) && CheckBuffers(writer, call) && CutAgain(writer, call);
}

// Otherwise the seal goes after the batch, and is judged then.
bool IsClearToSeal(const WriterState& writer, const PutCall& call) {
  if (writer.unsaved.HasFailures(call.step)) return false;
  return call.draft ? call.draft->Standing().has_value() : !AwaitsDraft(writer, call.step);
}

// Those at the head of the line that can leave together.
std::vector<PutCall*> Choose(WriterState& writer, std::vector<PutCall*> line) {
  const std::shared_ptr<const Schema> schema = line.front()->schema;
  std::uint64_t bytes = 0;
  std::size_t patches = 0;
  std::size_t count = 0;
  std::uint64_t shared_bytes = 0;
  for (PutCall* const call : line) {
    // A blocking put notes what it repeats only as it begins.
    const bool may_repeat = !call->notice && call->tries && writer.unsaved.HasFailures(call->step);
    if (may_repeat || (call->seal && !IsClearToSeal(writer, *call))) break;
    if (!Prepare(writer, *call, schema)) break;
    for (const Bytes& value : std::views::values(call->shared)) shared_bytes += value.size();
    if (shared_bytes > kMostSharedBytes) break;
    const std::uint64_t own = BytesInBatch(*call);
    bytes += own;
    patches += call->bundle ? call->bundle->size() : call->contents->layout.size();
    if (own > kMostSmallPutBytes && !call->bundle) break;
    if (bytes > writer.batch_bytes || patches > kMostPatches) break;
    ++count;
    if (call->seal) break;
  }
  line.resize(count);
  return line;
}

// A put that has met no error only lacks its bytes, if the batch had none or had repeats.
void NoteOutcomes(std::span<PutCall* const> calls, std::span<const core::Unaccepted> unaccepted,
                  bool had_bytes) {
  std::vector<const core::Unaccepted*> answers(calls.size());
  for (const core::Unaccepted& some : unaccepted) {
    const std::size_t end = std::min(calls.size(), std::size_t{some.first} + some.count);
    for (std::size_t index = some.first; index < end; ++index) answers[index] = &some;
  }
  const bool had_repeats = std::ranges::count(answers, nullptr) > 0 &&
                           std::ranges::none_of(unaccepted, [](const core::Unaccepted& some) {
                             return some.error.has_value();
                           });
  const bool were_refused = had_bytes && !had_repeats;
  for (PutCall* const call : calls) {
    if (call != nullptr) call->saved = true;
  }
  for (std::size_t index = 0; index < calls.size(); ++index) {
    PutCall* const call = calls[index];
    if (call == nullptr || answers[index] == nullptr) continue;
    call->saved = false;
    // One that shared a table may yet be accepted with its own.
    const bool was_joined = std::exchange(call->joinable, std::nullopt).has_value();
    call->alone = !was_joined && (call->bundle || were_refused || answers[index]->error);
  }
}

// So that a put which then goes alone can find that the batch was in time.
void NoteOffered(const WriterState& writer, PutCall& call, const core::Member& member) {
  wire::Commit& offer = call.offered.emplace(call.step, member.participant, member.seal);
  if (member.layout) offer.layout = {member.layout->digest};
  offer.contents = member.contents;
  offer.declared = call.schema->digest().low;
  offer.shared = member.shared;
  offer.fixed = call.told_of_fixed();
  offer.author = writer.author();
}

}  // namespace

Steps<void> Writing::PutBundle(Tries& tries, WriterPtr writer,
                               std::shared_ptr<QueuedBundle> queued) {
  PutCall& call = queued->call;
  tries.Concern(writer->stream, call.step);
  tries.Follow(writer->errand);
  Turn& turn = queued->turn.emplace(loop_, *writer, &call);
  auto waiting = AwaitTurn(tries, writer, turn, call);
  co_await waiting;
  if (!call.saved) {
    if (writer->ended) co_return Fail(Code::kCancelled, "the writer is closed");
    const Status saved = co_await Save(tries, *writer, turn, call);
    if (!saved) co_return saved;
  }
  io::Span("put/bundle").End();
  co_return Status();
}

Steps<void> Writing::TryBatch(Tries& tries, WriterState& writer, const Turn& turn, PutCall& leader,
                              const wire::Grant& grant) {
  const std::vector<PutCall*> chosen = Choose(writer, turn.Line(kMostInBatch));
  if (chosen.size() < (leader.bundle ? 1U : 2U)) co_return Status();
  Batch batch(chosen, writer.participant, writer.author(grant.lease_dropped));
  if (batch.puts() < 2) co_return Status();

  PreparedBatch prepared{writer.stream, writer.epoch, writer.life, {leader.step, grant.generation}};
  prepared.commit.as_of = grant.index;
  prepared.commit.declared = leader.schema->digest().low;
  const bool has_bytes = !grant.repeat_only && batch.bytes() > 0;
  if (has_bytes) prepared.job = JobOf(writer, leader, grant, batch.TakeParts());
  bool seals = false;
  prepared.members = [&] {
    const std::vector<PutCall*> line = turn.Line(kMostInBatch);
    const auto seal = std::ranges::find_if(line, &PutCall::seal);
    std::vector<core::Member> members =
        batch.TakeMembers(line, seal != line.end() && IsClearToSeal(writer, **seal));
    const std::vector<PutCall*> calls = batch.CallsOfPuts(line);
    std::size_t index = 0;
    for (const core::Member& member : members) {
      if (!calls[index]->bundle && member.listed.empty())
        NoteOffered(writer, *calls[index], member);
      index += member.puts();
    }
    seals = !members.empty() && members.back().seal;
    return members;
  };
  const std::uint64_t limit = std::exchange(writer.batch_bytes, batch.bytes() / 2);
  auto carrying = carrier_.PutBatch(tries, std::move(prepared));
  Result<std::vector<core::Unaccepted>> answer = co_await carrying;
  std::vector<PutCall*> calls = batch.CallsOfPuts(turn.Line(kMostInBatch));

  // The step may have been read and forgotten before the answer came. Only its seal is still known,
  // and this writer's could not have passed the others.
  const auto is_freed = [](const std::optional<Error>& error) {
    return error && error->code == Code::kAlreadyFreed;
  };
  const bool forgotten =
      answer ? !answer->empty() && is_freed(answer->front().error) : is_freed(answer.error());
  if (forgotten && seals && !grant.repeat_only && calls.back() != nullptr) {
    auto asked = liaison_.Submit(tries, wire::StreamCommand{writer.stream, writer.epoch,
                                                            *calls.back()->offered, writer.life});
    const Result<wire::Outcome> sealed = co_await asked;
    if (sealed && sealed->rank_taken_at <= grant.index) answer.emplace();
    calls = batch.CallsOfPuts(turn.Line(kMostInBatch));
  }

  if (answer) {
    io::Span("put/batch").End();
    writer.batch_bytes = limit;
    NoteOutcomes(calls, *answer, has_bytes);
    for (PutCall* const call : calls) {
      if (call != nullptr && call->saved) Settle(writer, *call, {});
    }
    turn.WakeSaved();
  }
  leader.alone = !leader.saved;
  if (!answer && IsRetryable(answer.error().code)) co_return Fail(std::move(answer.error()));
  co_return Status();
}

}  // namespace sluice::client
