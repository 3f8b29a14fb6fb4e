// A put: wait for the step's room, store the fragments, commit. A tiny one goes along with its
// request for room, and the gateway does the rest.
#include "client/writing/writing.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "client/lists/coverage.h"
#include "client/writing/contents.h"
#include "client/writing/cutting.h"
#include "client/writing/draft.h"
#include "client/writing/put_buffer.h"
#include "client/writing/settling.h"
#include "io/timeline.h"
#include "protocol/declaration.h"
#include "protocol/listing.h"
#include "transfer/memory/converted.h"

namespace sluice::client {
namespace {

// A model may put each of its variables by itself, and only a known layout can go as a parcel.
constexpr std::size_t kKnownLayouts = 4096;

// Among uneven nodes only narrow stripes may fit, and only once the wide ones have been dropped.
// Elsewhere only wide ones may, which have less parity. Most refusals pass in the first second.
bool IsTimeForNarrowStripes(Duration refused_for) { return refused_for / 1s % 3 != 0; }

bool Knows(const WriterState& writer, const Digest& layout) {
  return writer.known_layouts.contains(layout);
}

std::optional<wire::Parcel> ParcelOf(const WriterState& writer, const PutContents& sources,
                                     bool seal, std::uint64_t max_bytes) {
  if (sources.layout.empty() || core::BytesOf(sources.layout) > max_bytes) return std::nullopt;
  const Digest layout = sources.packed.digest;
  if (!Knows(writer, layout)) return std::nullopt;
  auto [bytes, contents] = transfer::Pack(sources.parts);
  return wire::Parcel{seal, layout, contents, std::move(bytes)};
}

std::optional<wire::Outline> OutlineOf(const PutCall& call) {
  if (!call.contents || call.contents->layout.empty()) return std::nullopt;
  const core::Layout& layout = call.contents->layout;
  const std::uint64_t table_bytes = core::TableBytesOf(layout);
  return wire::Outline{call.contents->packed.digest, core::BytesOf(layout) - table_bytes};
}

// The ledger cannot see a put's lists overlap each other, and would take the put.
Status CheckOwnLists(const PutCall& call, const PutContents& contents) {
  Cut own(call.schema);
  return own.Add({}, contents.layout.back(), contents.Table()).and_then([&] {
    own.FindFamilies();
    return CheckDisjoint(own, contents.layout);
  });
}

// A put with a buffer is checked while earlier ones run, so it shares nothing with them.
bool UsesPastPut(const PutCall& call) { return !call.buffer && call.copies.empty(); }

// Sets the call's contents, if it has none and its schema is known.
Steps<void> CheckContents(BackgroundWork& background, WriterState& writer, PutCall& call) {
  if (call.contents || !call.schema) co_return Status();
  if (Status cut = CutFirst(writer, call); !cut) co_return cut;
  if (UsesPastPut(call)) call.contents = writer.past_put.Find(*call.schema, call.pieces);
  if (call.contents) {
    std::ignore = TakeFlaws(call);  // Those of a put that failed in another way.
    co_return Status();
  }
  Result<PutContents> contents = ArrangePut(call, writer.participant);
  if (!contents) co_return Fail(contents.error());
  if (contents->may_overlap && !Knows(writer, contents->packed.digest)) {
    auto checking = background.Run([&] { return CheckOwnLists(call, *contents); });
    const Status apart = co_await checking;
    if (!apart) co_return apart;
  }
  call.contents = std::make_shared<const PutContents>(*std::move(contents));
  co_return Status();
}

// Fills the call's buffer, if it has an empty one and its schema is known.
Steps<void> FillBuffer(BackgroundWork& background, PutBuffer::Means means, WriterState& writer,
                       PutCall& call) {
  if (!call.buffer || call.buffer->filled() || !call.schema) co_return Status();
  if (Status kept = KeepFixed(writer, call); !kept) co_return kept;
  PutCall checked = call;
  const Status valid = co_await CheckContents(background, writer, checked);
  if (!valid) co_return valid;
  auto filling = call.buffer->Fill(means, *writer.errand, std::move(checked));
  co_return co_await filling;
}

// As CheckContents, but those of a call with a buffer are in that.
Steps<void> SetContents(BackgroundWork& background, PutBuffer::Means means, WriterState& writer,
                        PutCall& call) {
  if (!call.buffer) co_return co_await CheckContents(background, writer, call);
  const Status filled = co_await FillBuffer(background, means, writer, call);
  if (call.buffer->filled() && !call.contents) call.buffer->StandIn(call);
  co_return filled;
}

void NoteBuffer(WriterState& writer, const std::shared_ptr<PutBuffer>& buffer) {
  std::erase_if(writer.buffers, [](const std::weak_ptr<const PutBuffer>& held) {
    const std::shared_ptr<const PutBuffer> earlier = held.lock();
    return !earlier || earlier->emptied();
  });
  writer.buffers.push_back(buffer);
}

// If a quarter of it went raw, the rank was the limit, or its values do not pack.
bool WentPacked(const wire::Commit& commit) {
  if (!commit.placement) return false;
  const Bytes& lengths = commit.placement->lengths;
  return 4 * std::ranges::count(lengths, std::byte{0}) < std::ssize(lengths);
}

// The adds of another's draft would become holes.
Status CheckMaySeal(const WriterState& writer, const PutCall& call) {
  if (call.draft) return call.draft->Standing();
  if (!call.seal || !AwaitsDraft(writer, call.step)) return {};
  return Fail(Code::kCancelled,
              "rank {} did not seal, because its draft of the step has adds that failed or are not "
              "saved yet: seal the draft instead",
              writer.participant);
}

bool HasCompany(const Turn& turn) {
  const std::vector<PutCall*> line = turn.Line(2);
  return line.size() > 1 && std::ranges::all_of(line, [](const PutCall* call) {
           return !call->alone && AreSmall(call->pieces);
         });
}

// The ledger judges its shared values.
bool HasOnlyFixed(const PutCall& call) {
  if (!call.contents || call.seal) return false;
  if (!call.contents->layout.empty()) return call.told_of_fixed().value_or(core::FixedPut()).alone;
  const std::vector<ArraySpec>& arrays = call.schema->declaration().arrays;
  return std::ranges::any_of(call.shared, [&](const auto& own) { return arrays[own.first].fixed; });
}

void LearnPuts(FixedState& fixed, Step step, std::optional<wire::RankPuts> listed) {
  const StepHolds& holds = fixed.steps.HoldsOf(step);
  if (listed || holds.listed || !holds.pieces.empty()) ++fixed.version;
  fixed.steps.Learn(step, std::move(listed));
}

void CompleteCommit(wire::Commit& commit, const PutCall& call, bool with_body) {
  if (with_body && commit.layout) commit.layout->body = call.contents->packed.body;
  commit.checked = call.checked_cut;
  commit.lists_lost = call.lists_lost;
}

}  // namespace

Steps<void> Writing::Put(Tries& tries, WriterPtr writer, PutCall call) {
  tries.Concern(writer->stream, call.step);
  UnsavedPuts::Call saving(writer->unsaved, call.step, call.pieces, call.notice);
  call.arrival = saving.serial();
  std::optional<Turn> place;  // The call settles before the next has its turn.
  Settlement settled(*writer, call);
  if (!call.valid) co_return settled.With(call.valid);
  // A filled buffer has the call's fixed pieces.
  if (!call.buffer || !(call.buffer->filled() || call.buffer->copied())) {
    if (Status kept = KeepFixed(*writer, call); !kept) co_return settled.With(kept);
  }
  tries.Follow(writer->errand);
  Turn& turn = place.emplace(loop_, *writer, &call);
  if (call.buffer && !call.buffer->copied()) {
    if (!call.draft) NoteBuffer(*writer, call.buffer);  // A draft answers for its own.
    const PutBuffer::Means means{loop_, liaison_.data(), packing_};
    const Status filled = co_await FillBuffer(background_, means, *writer, call);
    if (!filled) co_return settled.With(filled);
  }
  auto waiting = AwaitTurn(tries, writer, turn, call);
  co_await waiting;
  // An earlier retry succeeded.
  if (call.buffer && call.buffer->emptied()) co_return settled.With({});
  if (writer->ended && !call.saved)
    co_return settled.With(Fail(Code::kInvalidArgument, "the writer is closed"));
  if (call.draft) {
    const Status held = co_await SaveHeld(tries, *writer, turn, *call.draft);
    if (!held) co_return settled.With(held);
    if (!call.seal && call.pieces.empty() && !call.contents) {
      call.settled = true;  // It was no put.
      co_return Status();
    }
  }
  const bool is_to_seal = call.seal && !call.saved;
  if (Status may = saving.Begin(call.pieces, is_to_seal, writer->participant); !may)
    co_return settled.With(may);

  Status stored = call.valid;  // A batch may have checked it meanwhile.
  if (stored && !call.saved) {
    if (Status may = CheckMaySeal(*writer, call); !may) co_return settled.With(may);
    stored = co_await Save(tries, *writer, turn, call);
  }
  saving.End(stored);
  stored = settled.With(std::move(stored));
  if (stored && call.draft) call.draft->Learn(call.schema);
  if (stored && call.buffer) call.buffer->Empty();
  if (stored && UsesPastPut(call))
    writer->past_put.Keep(*call.schema, std::move(call.pieces), call.contents);
  co_return stored;
}

io::Coroutine<bool> Writing::AwaitTurn(Tries& tries, WriterPtr writer, Turn& turn, PutCall& call) {
  call.tries = &tries;
  if (writer->queue.size() > 1) {
    tries.WaitBehind([writer]() -> const Tries* {
      const PutCall* const first = writer->queue.empty() ? nullptr : writer->queue.front().put;
      return first != nullptr ? first->tries : nullptr;
    });
  }
  co_await turn.reached;
  tries.WaitBehind(nullptr);
  if (writer->queue.size() == 1 && call.notice && !call.seal && !call.draft && !call.saved) {
    // Puts that were started with it have yet to reach the queue.
    io::Signal<bool> turned;
    loop_.Post([wake = turned.Setter()] { wake(true); });
    co_await turned;
  }
  co_return true;
}

Steps<void> Writing::Save(Tries& tries, WriterState& writer, const Turn& turn, PutCall& call) {
  Attendance::Call attending(attendance_, writer.token, call.step);
  Status stored;
  std::optional<Instant> redo_until;
  TurnedAway::Place place(turned_away_, writer.stream, call.step);
  bool has_listed = false;
  for (bool again = true; again;) {
    const LogIndex asked_at = gateway_.seen();
    stored = co_await Store(tries, writer, turn, call);
    if (stored) break;
    const Code code = stored.error().code;
    if ((code == Code::kConflict || code == Code::kOverlap) && !std::exchange(has_listed, true)) {
      auto looking = FindsOtherCut(tries, writer, call);
      const bool is_found = co_await looking;
      if (is_found) continue;
    }
    const bool is_refused = stored.error().code == Code::kBackpressure;
    if (is_refused) attending.NoteRefused();
    // Its place is taken first, so that it misses no news during the pause.
    std::optional<io::Signal<bool>> news;
    if (is_refused && call.waits_since && call.schema)
      news = place.Wait(tries.deadline(), asked_at);
    again = co_await tries.Redo(stored.error(), redo_until);
    if (again && news) co_await *news;
  }
  if (!stored && stored.error().code == Code::kFenced) {
    auto told = TellAlive(tries, writer);
    co_await told;
  }
  if (stored) {
    attending.NoteSaved();
    writer.batch_bytes = std::min(2 * writer.batch_bytes + kBlockBytes, kMostBatchBytes);
  }
  co_return stored;
}

io::Coroutine<bool> Writing::FindsOtherCut(Tries& tries, WriterState& writer, PutCall& call) {
  if (!call.offered || !call.schema->has_fixed() || !writer.fixed.keeps || call.bundle)
    co_return false;
  const auto cut_of = [](const PutCall& put) {
    return std::pair(put.contents->packed.digest,
                     put.told_of_fixed().value_or(core::FixedPut()).earlier);
  };
  const auto refused = cut_of(call);
  writer.fixed.steps.Doubt(call.step);
  auto begun = Begin(tries, writer, call, std::nullopt, /*lists=*/true);
  const Result<wire::Grant> grant = co_await begun;
  co_return grant&& CutAgain(writer, call) && cut_of(call) != refused;
}

Steps<void> Writing::Ready(Tries& tries, WriterState& writer, const Turn& turn, PutCall& call) {
  const PutBuffer::Means means{loop_, liaison_.data(), packing_};
  Status sound = co_await SetContents(background_, means, writer, call);
  if (!sound || !call.contents) co_return sound;
  sound = CheckBuffers(writer, call).and_then([&] { return CheckNoneOmitted(writer, call); });
  if (!sound) co_return sound;
  Result<std::vector<PutCall>> repeats = CutAgain(writer, call);
  if (!repeats) co_return Fail(std::move(repeats.error()));
  for (PutCall& repeat : *repeats) {
    call.alone = true;
    sound = co_await Store(tries, writer, turn, repeat);
    if (!sound) co_return sound;
    Settle(writer, repeat, sound);
  }
  if (!repeats->empty()) NoteCut(writer, call);
  co_return Status();
}

Steps<Declaration> Writing::AwaitRoom(Tries& tries, WriterPtr writer, Step step) {
  tries.Concern(writer->stream, step);
  const Attendance::Call attending(attendance_, writer->token, step);
  for (PutCall call{step};;) {
    auto begun = Begin(tries, *writer, call, std::nullopt);
    const Result<wire::Grant> grant = co_await begun;
    if (grant) co_return call.schema->declaration();
    if (grant.error().code == Code::kFenced) {
      auto told = TellAlive(tries, *writer);
      co_await told;
    }
    const bool again = co_await tries.Retry(grant.error());
    if (!again) co_return Fail(grant.error());
  }
}

Steps<void> Writing::Store(Tries& tries, WriterState& writer, const Turn& turn, PutCall& call) {
  if (call.bundle && call.alone) co_return Fail(Code::kCancelled, "its puts go one by one");
  // Bad pieces are refused before the wait for room, if the step's arrays are known by then.
  Status checked = co_await Ready(tries, writer, turn, call);
  if (!checked) co_return checked;
  const PastPut::Contents& sources = call.contents;
  std::optional<wire::Parcel> parcel;
  const bool is_alone = !call.bundle && !HasCompany(turn);
  if (sources && is_alone) {
    parcel = ParcelOf(writer, *sources, call.seal, liaison_.max_parcel_bytes());
  }
  const auto offer = [&](std::optional<core::Named<core::PackedLayout>> layout,
                         const Digest& contents) {
    call.offered = {call.step, writer.participant, call.seal, {}, std::move(layout), contents};
    call.offered->declared = call.schema->digest().low;
    call.offered->shared = call.shared;
    call.offered->fixed = call.told_of_fixed();
    call.offered->author = writer.author();
  };
  const bool was_offered = call.offered.has_value();
  if (parcel) {
    if (Status fits = TakeFlaws(call); !fits) co_return fits;
    parcel->shared = call.shared;
    parcel->fixed = call.told_of_fixed();
    parcel->spent_ms = tries.Spent().count();
    parcel->reader_at = writer.reader_at;
    offer({{parcel->layout}}, parcel->contents);
  }
  auto encoded =
      parcel || !sources || !is_alone ? nullptr : liaison_.data().EncodeAhead(sources->parts);
  auto begun = Begin(tries, writer, call, std::move(parcel), /*lists=*/true);
  const Result<wire::Grant> grant = co_await begun;
  if (!grant && call.offered &&
      (grant.error().code == Code::kAlreadyFreed || grant.error().code == Code::kFenced)) {
    // An earlier try may have been in time, through a gateway that never said so.
    auto repeating =
        Carry(tries, writer, call, {writer.stream, writer.epoch, writer.life, *call.offered});
    const Status repeated = co_await repeating;
    if (repeated || was_offered || grant.error().code != Code::kFenced) co_return repeated;
  }
  if (!grant) co_return Fail(grant.error());
  if (grant->rank_puts) co_return co_await Store(tries, writer, turn, call);
  if (grant->lease_dropped) {
    // The put does not depend on it, and the next one would try again.
    auto reattached = liaison_.TellBriefly(tries, SetWriter(writer, core::Attachment::kAttached));
    co_await reattached;
  }
  writer.reader_at = grant->reader_at.value_or(writer.reader_at);
  if (grant->committed) co_return Status();
  const PastPut::Contents outlined = sources;
  if (!outlined || call.fixed) checked = co_await Ready(tries, writer, turn, call);
  if (!checked) co_return checked;
  if (outlined && sources != outlined) co_return co_await Store(tries, writer, turn, call);
  // The grant has only now brought the step's arrays. A second copy of a small put does no harm.
  if (grant->may_be_repeat && !grant->repeat_only &&
      core::BytesOf(sources->layout) > liaison_.max_parcel_bytes()) {
    co_return co_await Store(tries, writer, turn, call);
  }
  if (call.bundle || HasCompany(turn)) {
    const Status went = co_await TryBatch(tries, writer, turn, call, *grant);
    if (!went || call.saved) co_return went;
    call.alone = call.alone || call.bundle;
    if (call.alone) co_return co_await Store(tries, writer, turn, call);
  }

  wire::Commit commit{call.step, writer.participant, call.seal, grant->generation};
  commit.as_of = grant->index;
  commit.declared = call.schema->digest().low;
  commit.shared = call.shared;
  commit.fixed = call.told_of_fixed();
  commit.author = writer.author(grant->lease_dropped);
  PreparedPut put{writer.stream, writer.epoch, writer.life, commit};
  put.repeat_only = grant->repeat_only;
  // One that runs beside its model must not take the model's core for others.
  put.may_have_company = !call.notice && !call.checked_cut;
  const bool for_room = grant->backlogged && packing_ == transfer::Packing::kForSpeed;
  if (!sources->layout.empty()) {
    commit.layout = {sources->packed.digest};
    transfer::PutJob job = JobOf(writer, call, *grant, sources->parts);
    if (!grant->repeat_only)
      writer.cut_short.Attach(job, commit, tries, loop_, liaison_.lifetime());
    job.encoded = std::move(encoded);
    put.job = std::move(job);
  }
  put.on_stored = [&](const Status& sent) -> Status {
    if (!sent && sent.error().code == Code::kBackpressure && !call.refused_since) {
      call.refused_since = loop_.Now();
    }
    if (!sent) return sent;
    if (commit.placement && !for_room) writer.packing_pays = WentPacked(commit);
    return TakeFlaws(call).map([&] { offer(commit.layout, commit.contents); });
  };
  auto carrying = Carry(tries, writer, call, std::move(put));
  co_return co_await carrying;
}

transfer::PutJob Writing::JobOf(const WriterState& writer, const PutCall& call,
                                const wire::Grant& grant,
                                std::vector<transfer::PutJob::Part> parts) {
  const double home = transfer::HomeOf(writer.participant, call.schema->declaration().participants);
  const auto disown = std::bind_front(&Liaison::Disown, &liaison_, grant.generation);
  transfer::PutJob job{grant.generation, std::move(parts), home, disown};
  job.errand = writer.errand;
  job.cut_finely = grant.cut_finely;
  job.use_shunned = grant.use_shunned;
  job.narrow = call.refused_since && IsTimeForNarrowStripes(loop_.Now() - *call.refused_since);
  const bool for_room = grant.backlogged && packing_ == transfer::Packing::kForSpeed;
  job.packing = for_room ? transfer::Packing::kForRoom : packing_;
  return job;
}

// It is the first try of a writer's first put to a new step. To a node of its own host, a request
// costs no more than a neighbour's bell.
bool Writing::MayShareGrant(const Tries& tries, const WriterState& writer,
                            const wire::Begin& begin) const {
  // Nearer its deadline, a put that has no room must hear why at once.
  constexpr Timeout kLeastLeft = 5s;
  return gateway_.in_crowd() && liaison_.has_remote_nodes() && begin.declare.declaration &&
         begin.outline && !begin.parcel && begin.unrefused && writer.tenure != 0 &&
         writer.adds_to_steps && writer.last_granted.first < begin.declare.step &&
         tries.Left() >= kLeastLeft;
}

Steps<wire::Grant> Writing::Begin(Tries& tries, WriterState& writer, PutCall& call,
                                  std::optional<wire::Parcel> parcel, bool lists) {
  const io::Span span("put/room");
  wire::Begin begin{writer.stream,     writer.epoch,    {call.step}, writer.participant,
                    std::move(parcel), OutlineOf(call), writer.life, writer.author()};
  begin.unrefused = !call.refused_since;
  begin.seals = call.seal;
  if (lists && writer.fixed.keeps && (!call.schema || call.schema->has_fixed()))
    begin.lists_if_declared_by = writer.fixed.steps.WhenToList(call.step, writer.opened_at);
  begin.only_fixed = call.fixed && HasOnlyFixed(call);
  if (!begin.outline)
    begin.shared.assign(std::views::keys(call.shared).begin(), std::views::keys(call.shared).end());
  begin.declare.first_step = writer.terms.first_step;
  bool send_body =
      call.schema && (!writer.schema || writer.schema->digest() != call.schema->digest());
  call.waits_since = call.waits_since.value_or(loop_.Now());
  const std::shared_ptr<const Schema> given = call.schema;
  std::optional<Error> as_given;
  if (given) begin.declare.declaration = {given->digest()};
  std::optional<HostGrants::Claim> claim;
  std::optional<wire::Grant> neighbours;
  if (MayShareGrant(tries, writer, begin)) {
    if (!host_grants_) host_grants_.emplace(loop_, gateway_.credentials());
    auto waiting = claim.emplace(*host_grants_, begin).Await(gateway_.View());
    neighbours = co_await waiting;
    if (neighbours && neighbours->common_since <= begin.lists_if_declared_by) neighbours.reset();
    begin.for_host = claim->asks_for_host();
  }
  for (bool looked_again = false;; send_body = true) {
    if (call.schema) begin.declare.declaration = {call.schema->digest()};
    if (send_body) begin.declare.declaration->body = call.schema->declaration();
    begin.declare.as_of = gateway_.seen();
    Result<wire::Grant> grant;
    if (neighbours) {
      grant = *std::exchange(neighbours, std::nullopt);
    } else {
      auto asked = liaison_.Ask<wire::Grant>(tries.Left(), begin, tries.HoldListener());
      grant = co_await asked;
    }
    if (grant) tries.NoteLetGo();
    if (!grant && grant.error().code == Code::kBackpressure) tries.NoteHeld(grant.error());
    while (!grant && gateway_.hears_old_gateway() && tries.AwaitsReason()) {
      auto moment = io::Sleep(loop_, 10ms);
      co_await moment;
    }
    // The stream may have closed since this client last heard of it. That takes no time to mend.
    if (!grant && grant.error().code == Code::kUnavailable && call.schema &&
        tries.Left() == Timeout() && gateway_.seen() > begin.declare.as_of &&
        !std::exchange(looked_again, true)) {
      continue;
    }
    // Only some languages declare the fill value of text, and the first to come has had its way.
    if (!grant && grant.error().code == Code::kConflict && given && !as_given) {
      if (std::shared_ptr<const Schema> other = WithOtherFillOfText(*given)) {
        as_given = grant.error();
        call.schema = std::move(other);
        continue;
      }
    }
    if (!grant) call.schema = given;
    if (!grant && grant.error().code == Code::kConflict && as_given) co_return Fail(*as_given);
    if (!grant) co_return grant;
    if (grant->refusal) {
      tries.GiveUp();
      co_return Fail(*grant->refusal);
    }
    if (call.schema && grant->needs_body) continue;
    if (!call.schema) {
      auto schema = Schema::Of(std::move(grant->declaration).value_or(Declaration{}));
      if (!schema) co_return Fail(schema.error());
      call.schema = *schema;
    }
    writer.schema = call.schema;
    if (claim && call.schema == given) claim->Share(*grant, gateway_.View());
    writer.last_granted = {call.step, grant->fingerprint};
    writer.adds_to_steps = !grant->repeat_only;
    if (grant->counted_fixed && writer.fixed.keeps) writer.fixed.counts = false;
    if (begin.lists_if_declared_by != 0 && call.schema->has_fixed())
      LearnPuts(writer.fixed, call.step, grant->rank_puts);
    call.waits_since.reset();
    if (!grant->repeat_only) turned_away_.Wake(writer.stream, call.step);
    co_return grant;
  }
}

Steps<void> Writing::Carry(Tries& tries, WriterState& writer, PutCall& call, PreparedPut put) {
  wire::Commit& commit = put.commit;
  const bool is_new = commit.layout && !Knows(writer, commit.layout->digest);
  const auto on_stored = std::exchange(put.on_stored, nullptr);
  put.on_stored = [&](const Status& stored) {
    const Status judged = on_stored ? on_stored(stored) : stored;
    return judged.map([&] { CompleteCommit(commit, call, /*with_body=*/is_new); });
  };
  put.amend = [&](const wire::Outcome& asked) { return Amend(tries, writer, call, commit, asked); };
  auto carrying = carrier_.Put(tries, std::move(put));
  const Status committed = co_await carrying;
  if (!committed) co_return committed;
  if (is_new && writer.known_layouts.size() >= kKnownLayouts) writer.known_layouts.clear();
  if (is_new) writer.known_layouts.insert(commit.layout->digest);
  co_return Status();
}

Steps<void> Writing::Amend(Tries& tries, const WriterState& writer, PutCall& call,
                           wire::Commit& commit, const wire::Outcome& asked) {
  if (!asked.needs_body) {
    // A repeat adds nothing to what is checked.
    const wire::Commit bare{.step = commit.step, .generation = commit.generation};
    const PutContents nothing;
    auto checking = asked.checks_repeat
                        ? lists_.CheckLists(tries, writer, call, bare, nothing, asked)
                        : lists_.CheckLists(tries, writer, call, commit, *call.contents, asked);
    const Status apart = co_await checking;
    if (!apart) co_return apart;
  }
  CompleteCommit(commit, call, /*with_body=*/true);
  co_return Status();
}

}  // namespace sluice::client
