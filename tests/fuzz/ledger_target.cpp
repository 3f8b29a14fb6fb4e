// Commands applied to a founded ledger, and the questions that gateways ask of it. A second
// replica is restored from snapshots along the way, and must end up the same.
#include "core/admission/waits.h"
#include "core/ledger.h"
#include "core/membership/membership.h"
#include "core/steps/plans.h"
#include "core/steps/verdicts.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"
#include "core/views.h"
#include "fuzz/target.h"
#include "protocol/combined_commits.h"
#include "protocol/declaration.h"
#include "wire/control_messages.h"
#include "wire/status_json.h"

namespace sluice::fuzz {
namespace {

using namespace core;

struct RestoreReplica {};
using Event = std::variant<Command, wire::Open, wire::Locate, RestoreReplica>;
using Script = std::vector<Event>;

constexpr Incarnation kOrigin{1};
constexpr NodeId kFounders = 5;

Receipt ReceiptOf(NodeId node) { return {node, Incarnation{node + 1U}}; }

NodeInfo InfoOf(NodeId node) {
  return {.id = node,
          .incarnation = ReceiptOf(node).incarnation,
          .host = std::to_string(node),
          .memory_bytes = 4 * kMiB,
          .flash_bytes = 64 * kMiB,
          .ledger_bytes = 64 * kKiB};
}

Ledger Founded() {
  std::vector<NodeInfo> founders;
  for (NodeId node = 0; node < kFounders; ++node) founders.push_back(InfoOf(node));
  return Ledger(Genesis({}, founders));
}

// The fuzzer cannot guess a digest, so an empty one stands for the right one.
void FillInDigest(std::optional<Named<Declaration>>& named) {
  if (named && named->body && named->digest == Digest{}) {
    named->digest = core::DigestOfDeclaration(*named->body);
  }
}
void FillInDigest(std::optional<Named<PackedLayout>>& named) {
  if (named && named->body && named->digest == Digest{}) {
    named->digest = DigestOf(named->body->outline);
  }
}

// Each call says whether the ledger took the event without complaint.
class Replicas {
 public:
  bool operator()(Command command) {
    const auto* combined = std::get_if<CombinedCommits>(&command);
    if (combined != nullptr && combined->puts.empty()) return false;  // It has no outcome.
    if (auto* sent = std::get_if<StreamCommand>(&command)) {
      if (auto* declare = std::get_if<Declare>(&sent->action)) FillInDigest(declare->declaration);
      if (auto* commit = std::get_if<Commit>(&sent->action)) FillInDigest(commit->layout);
    }
    const Bytes entry = EntryOf({Encode(Batch{kOrigin, 1, Combine({std::move(command)})})});
    const Outcome outcome = first_.ApplyEntry(entry, kOrigin).answered.at(0).outcomes.at(0);
    const Outcome other = second_.ApplyEntry(entry, kOrigin).answered.at(0).outcomes.at(0);
    const auto gist = [](const Outcome& of) {
      return std::tuple(of.error ? CodeName(of.error->code) : "", of.needs_body, of.epoch);
    };
    Check(gist(outcome) == gist(other), "replicas give the same outcome");
    return !outcome.error && !outcome.needs_body;
  }

  bool operator()(const wire::Open& open) const {
    const Stream* stream = state().FindStream(open.stream);
    if (stream == nullptr || !CheckEpoch(open.stream, *stream, open.epoch)) return false;
    const auto found =
        NextToRead(state(), open.stream, *stream, open.pin.consumer,
                   open.next_after.value_or(std::set<Step>()), open.known_incomplete);
    return found && ((*found)->complete() || !WhyUnfinished(state(), **found).message.empty());
  }

  bool operator()(const wire::Locate& locate) const {
    const Stream* stream = state().FindStream(locate.stream);
    if (stream == nullptr) return false;
    const auto found =
        StepToRead(state(), locate.stream, *stream, locate.pin.step, locate.pin.consumer);
    return found && Matches(locate.wanted, (*found)->declaration()) &&
           !PlanFor(**found, locate.wanted).matches.empty();
  }

  bool operator()(RestoreReplica /*restore*/) {
    second_ = core::Ledger();
    const Result<bool> restored = second_.Restore(first_.Snapshot());
    Check(restored.has_value(), "a snapshot can be restored");
    if (!*restored) second_ = Founded();
    return !wire::StatusJson(StatusOf(state())).empty();
  }

  [[nodiscard]] Bytes Snapshot() const { return first_.Snapshot(); }

  void CheckAccounts() const {
    Check(first_.Snapshot() == second_.Snapshot(), "replicas hold the same state");
    for (NodeId node = 0; node < state().nodes.size(); ++node) {
      std::uint64_t stored = 0;
      for (const auto& [generation, staged] : state().steps) {
        const Share share = staged.ShareOf(node);
        Check(share.evicted <= share.spilled && share.spilled <= share.bytes, "shares are ordered");
        stored += share.bytes;
      }
      Check(stored == state().nodes[node].stored_bytes, "a node stores the sum of its shares");
    }
  }

 private:
  [[nodiscard]] const State& state() const { return second_.state(); }

  Ledger first_ = Founded();
  Ledger second_ = Founded();
};

bool Accepts(const Script& script) {
  Replicas replicas;
  bool accepted = true;
  for (const Event& event : script) accepted = std::visit(replicas, event) && accepted;
  replicas.CheckAccounts();
  return accepted;
}

// ---- The corpus: two producers and two consumers of the stream "s".

constexpr LogIndex kNow = 100;  // Past the end of every script.

Declaration TwoArrays() {
  return {.arrays = {{"a", DType::kFloat32, {4, 8}}, {"b", DType::kInt32, {4, 8}, FillValue(0)}},
          .participants = 2,
          .consumers = {{"g", 2}}};
}

Command On(StreamCommand::Action action, Epoch epoch = 0) {
  return StreamCommand{"s", epoch, std::move(action)};
}
Command OnFirstStep(StepCommand::Action action) {
  return StepCommand{Generation{1}, std::move(action)};
}

Declare Declaring(Step step, Declaration declaration = TwoArrays()) {
  return {step, Named<Declaration>{{}, std::move(declaration)}};
}

Layout TileOf(Rank rank) { return {{0, 2, 4, {{std::uint64_t{2} * rank, 0}, {2, 8}}}}; }

Commit Putting(Step step, Rank rank) {
  const Striping striping = Striping::For(BytesOf(TileOf(rank)), 1, {});
  return {step,
          rank,
          true,
          Generation{step + 1},
          Named<PackedLayout>{{}, Pack(TileOf(rank)).body},
          {},
          Pack(Placement{PutId{rank + 1}, striping, {0, 1}}),
          {ReceiptOf(0), ReceiptOf(1)}};
}

Script HandOff() {
  const Pin pin{0, {"g", 0}};
  return {On(SetWriter{0, Token{1}}),
          On(Declaring(0)),
          wire::Open{"s", 0, {0, {"g", 0}}},
          On(Putting(0, 0)),
          On(Putting(0, 1)),
          On(pin),
          On(Declaring(1)),
          RestoreReplica{},
          wire::Locate{"s", 0, {0, {"g", 0}}, 0, TileOf(0)},
          On(Unpin{pin}),
          On(Release{0, {"g", 0}}),
          On(Release{0, {"g", 1}}),
          On(Putting(0, 1)),
          On(Putting(1, 0)),
          On(CloseStream{kNow})};
}

Script GiveUpAndRewind() {
  return {On(SetWriter{1, Token{1}}),
          On(Declaring(0)),
          On(Putting(0, 0)),
          On(SetLost{1, Token{1}}),
          OnFirstStep(Fence{PutId{2}}),
          OnFirstStep(Expire{2}),
          On(Release{0, {"g", 0}}),
          RestoreReplica{},
          On(Declaring(1)),
          On(Declaring(2)),
          On(Retire{{"g", 1}}),
          On(Abort{1, kNow}),
          On(Rewind{2, Token{2}}),
          On(Declaring(2), 1)};
}

Script ImportARewoundStream() {
  Stream record;
  NoteGroups(record, TwoArrays());
  record.news.groups.at("g").reached = 3;
  NoteRewind(record, {0});
  NoteLoss(record, {.first = 4});
  const auto importing = [](Step step) {
    return Import{ImportStep{step, step + 1, 1, {7, Timeout(1000)}, TwoArrays(), {{{1}}}}};
  };
  const Import stream{ImportStream{1, PortableRecord(record), {0, 1}}};
  return {On(stream),
          On(stream),
          On(importing(0), 1),
          On(Putting(0, 0), 1),
          On(importing(1), 1),
          RestoreReplica{},
          On(Putting(0, 1), 1),
          On(Import{MissStep{0, 1, true}}, 1),
          wire::Open{"s", 1, {0, {"g", 0}}},
          On(Import{ContinueImport{1, 2}}, 1),
          On(Import{MissStep{1, 2, true}}, 1),
          On(Import{CloseImported{3}}, 1),
          On(Import{CallWriters{}}, 1),
          On(Import{EndRollCall{1, true}}, 1),
          On(Rewind{1, Token{1}}, 1)};
}

Script SpillAndRepair() {
  Declaration large = TwoArrays();
  large.arrays[0].shape[0] = 256 * kKiB;
  return {On(Declaring(0)),
          On(Putting(0, 0)),
          On(Putting(0, 1)),
          OnFirstStep(StartSpill{}),
          OnFirstStep(Spilled{ReceiptOf(0), 2 * StoredBytes(BytesOf(TileOf(0)))}),
          On(Declaring(1, large)),
          On(Declaring(2, large)),
          Command(DeclareDead{ReceiptOf(0)}),
          OnFirstStep(Adopt{ReceiptOf(2), PutId{1}, 0, kFounders + 1}),
          Command(Join{InfoOf(kFounders)}),
          Command(Recovered{ReceiptOf(kFounders)}),
          RestoreReplica{},
          Command(Drain{1, kFounders + 3}),
          Command(Remove{0, kFounders + 4}),
          OnFirstStep(EndPins{})};
}

Script EvictForARepair() {
  return {On(Declaring(0)),
          On(Putting(0, 0)),
          On(Putting(0, 1)),
          OnFirstStep(CopyAhead{}),
          OnFirstStep(Spilled{ReceiptOf(0), 2 * StoredBytes(BytesOf(TileOf(0)))}),
          Command(ReportRepair{ReceiptOf(0), {UINT64_MAX, true}})};
}

Script JoinWithEndlessMemory() {
  NodeInfo node = InfoOf(kFounders);
  node.memory_bytes = UINT64_MAX;
  return {Command(Join{node}),
          Command(DeclareDead{ReceiptOf(0)}),
          Command(DeclareDead{ReceiptOf(1)}),
          Command(DeclareDead{ReceiptOf(2)}),
          Command(DeclareDead{ReceiptOf(3)}),
          On(Declaring(0))};
}

Commit PutUnderAnotherLayoutsDigest() {
  Commit put = Putting(1, 0);
  put.layout->digest = Pack(TileOf(0)).digest;
  Layout other = TileOf(0);
  other.front().first_array = 99;
  put.layout->body = Pack(other).body;
  return put;
}

// The stream's tiling outlives the abort, so both replicas know the digest and ignore the body.
Script PutUnderAKnownDigest() {
  return {On(Declaring(0)),   On(Declaring(1)), On(Putting(0, 0)),
          On(Abort{0, kNow}), RestoreReplica{}, On(PutUnderAnotherLayoutsDigest())};
}

Script PutUnderAnUnknownDigest() {
  return {On(Declaring(0)), On(Declaring(1)), On(PutUnderAnotherLayoutsDigest())};
}

Corpus<Script> Scripts() {
  return {{HandOff(), GiveUpAndRewind(), ImportARewoundStream(), SpillAndRepair(),
           EvictForARepair(), PutUnderAKnownDigest()},
          {JoinWithEndlessMemory(), PutUnderAnUnknownDigest()}};
}

// A snapshot of the right shape is trusted. Any other must leave the ledger as it was.
bool AcceptsSnapshot(ByteView snapshot) {
  Ledger ledger = Founded();
  const Bytes before = ledger.Snapshot();
  codec::Reader head(snapshot);
  const auto format = head.Next<std::pair<std::byte, LogIndex>>().first;
  std::ignore = head.Next<std::uint64_t>();  // Its loan.
  if (const auto state = Decode<State>(head.rest()); state && format == before.front()) {
    const Bytes encoded = Encode(*state);
    Check(Decode<State>(encoded).map(Encode<State>) == encoded, "decoding undoes encoding");
    return true;
  }
  Check(!ledger.Replace(snapshot) && ledger.Snapshot() == before, "a bad snapshot changes nothing");
  return false;
}

Corpus<Bytes> Snapshots() {
  Corpus<Bytes> corpus;
  for (const Script& script : Scripts().sound) {
    Replicas replicas;
    for (const Event& event : script) {
      std::visit(replicas, event);
      corpus.sound.push_back(replicas.Snapshot());
    }
    corpus.refused.emplace_back(corpus.sound.back()).pop_back();
  }
  return corpus;
}

}  // namespace

FuzzTarget LedgerTarget() { return StructuredTarget("ledger", Accepts, Scripts); }
FuzzTarget SnapshotTarget() { return {"snapshot", AcceptsSnapshot, Snapshots}; }

}  // namespace sluice::fuzz
