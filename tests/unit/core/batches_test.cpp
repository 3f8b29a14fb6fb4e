// Puts have the same outcomes, and readers get the same bytes, however the puts were batched.
#include <gtest/gtest.h>

#include "core/catalogs/contents.h"
#include "core/cluster/room.h"
#include "core/steps/lifecycle.h"
#include "core/steps/lists.h"
#include "core/steps/plans.h"
#include "core/streams/roster.h"
#include "geometry/box.h"
#include "node/gateway/lookups.h"
#include "protocol/listing.h"
#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

constexpr const char* kStream = "ocean";

struct Call {
  Rank rank = 0;
  core::Layout layout{};
  std::uint64_t values = 0;
  bool seal = false;
  core::Author author{};
  core::SharedValues shared{};

  [[nodiscard]] Digest contents() const { return DigestOf(Encode(std::pair(layout, values))); }
  [[nodiscard]] std::optional<core::Named<core::PackedLayout>> packed() const {
    return layout.empty() ? std::nullopt : std::optional(core::Pack(layout));
  }
};

// A ledger, and what its stripes hold: for each byte, a hash of its put and its place in that.
class Site {
 public:
  explicit Site(const RigOptions& options = {.memory_bytes = kGiB}) : rig(options) {}

  core::Commit Alone(Step step, const Call& call) {
    core::Commit commit =
        rig.Store(kStream, {step, call.rank, 0, core::BytesOf(call.layout), call.seal});
    commit.layout = call.packed();
    commit.contents = call.contents();
    commit.author = call.author;
    commit.shared = call.shared;
    if (commit.placement) Write(commit.placement->put, call);
    return commit;
  }

  core::CommitBatch Together(Step step, std::span<const Call> calls) {
    std::vector<core::Member> members;
    std::uint64_t bytes = 0;
    for (const Call& call : calls) {
      members.push_back(
          {call.rank, call.seal, call.packed(), call.contents(), bytes, call.shared, call.author});
      bytes += core::BytesOf(call.layout);
    }
    const core::Commit all = rig.Store(kStream, {step, 0, 0, bytes});
    for (const Call& call : calls) {
      if (all.placement) Write(all.placement->put, call);
    }
    return {step,
            all.generation,
            all.placement,
            all.receipts,
            all.as_of,
            all.declared,
            core::Condense(std::move(members))};
  }

  // By array and index, of arrays with one axis. Listings go by their names.
  [[nodiscard]] auto Read(const core::StagedStep& staged) const {
    std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint64_t> read;
    core::Layout wanted;
    for (std::uint32_t number = 0; const ArraySpec& array : staged.declaration().arrays) {
      core::Append(wanted, number++, SizeOf(array.dtype), geometry::Whole(array.shape));
    }
    for (const core::Plan& plan : {PlanFor(staged, wanted), PlanFor(staged, core::AllListings())}) {
      for (const auto& [index, put, patch] : plan.matches) {
        const std::vector<std::uint64_t>& stored = stripes_.at(plan.puts.at(put).put);
        for (std::uint64_t at = 0; at < patch.arrays * patch.box.count[0]; ++at) {
          read[{patch.first_array + at / patch.box.count[0],
                patch.box.start[0] + at % patch.box.count[0]}] =
              stored.at(plan.StartOf(put) + patch.offset + at * patch.element_bytes);
        }
      }
    }
    return read;
  }

  Rig rig;

 private:
  void Write(PutId put, const Call& call) {
    const std::uint64_t contents = call.contents().low;
    for (std::uint64_t at = 0; at < core::BytesOf(call.layout); ++at) {
      stripes_[put].push_back(HashOf(contents, at));
    }
  }

  std::map<PutId, std::vector<std::uint64_t>> stripes_;
};

constexpr std::string_view kAccepted = "accepted";
constexpr std::string_view kAgain = "again";

std::string_view VerdictOf(const core::Outcome& outcome) {
  if (outcome.error) return CodeName(outcome.error->code);
  return outcome.needs_body || outcome.to_check ? kAgain : kAccepted;
}

std::vector<std::string_view> VerdictsOf(const core::Outcome& outcome, std::size_t puts) {
  std::vector<std::string_view> verdicts(puts, VerdictOf(outcome));
  for (const auto& [first, count, error] : outcome.unaccepted) {
    for (std::uint32_t put = first; put < first + count; ++put) {
      verdicts.at(put) = error ? CodeName(error->code) : kAgain;
    }
  }
  return verdicts;
}

// Two runs of a model, with their mistakes, write to two ledgers: put by put, and in batches.
class Twins {
 public:
  Twins(std::uint64_t seed, std::map<std::string, int>& reached) : rng_(seed), reached_(reached) {
    for (std::uint32_t array = 0; array < kArrays; ++array) {
      const DType dtype = rng_.Percent(70) ? DType::kFloat32 : DType::kUint8;
      declaration_.arrays.push_back({fmt::format("v{}", array), dtype, {8 * kRanks}});
      cuts_.push_back(rng_.OneOf({0, 0, 0, 1, 2}));
    }
    declaration_.arrays.push_back({.name = "time", .shape = {1}, .shared = true});
    if (rng_.Percent(20)) declaration_.expected_bytes = rng_.Between(100, 400);
    has_lists_ = rng_.Percent(30);
    unnamed_ = rng_.Percent(25);
  }

  void Event() {
    Step step = 0;
    while (alone_.rig.StreamOf(kStream).history.freed.Has(step)) ++step;
    if (rng_.Percent(10)) step = step + rng_.Below(2) - std::min<Step>(step, rng_.Below(2));
    const LogIndex now = alone_.rig.state().index;
    if (rng_.Percent(4)) {
      Open(rng_.Below(kRanks));
    } else if (rng_.Percent(2)) {
      run_ = run_ == "first" ? "second" : "first";
      for (Rank rank = 0; rank < kRanks; ++rank) Open(rank);
    } else if (rng_.Percent(2)) {
      rng_.Percent(50) ? Both(core::Abort{step}) : Both(core::Rewind{step, Token{now}});
    } else if (const auto* staged = alone_.rig.Find(kStream, step);
               staged == nullptr && rng_.Percent(80)) {
      Both(DeclareOf(step, declaration_));
    } else if (staged != nullptr && staged->complete() && rng_.Percent(40)) {
      Both(core::Release{step, {"analysis", 0}});
    } else {
      std::vector<Call> calls;
      do {
        AddCalls(rng_.Below(kRanks), calls);
      } while (rng_.Percent(30));
      Put(step, calls);
    }
    Compare(step);
  }

 private:
  static constexpr Rank kRanks = 2;
  static constexpr std::uint32_t kArrays = 9;

  void Both(const core::StreamCommand::Action& action) {
    const core::Outcome outcome = alone_.rig.Apply(kStream, action);
    EXPECT_EQ(VerdictOf(batched_.rig.Apply(kStream, action)), VerdictOf(outcome));
  }

  void Open(Rank rank) {
    core::SetWriter open{rank, Token{rng_.Next()}, SessionId{rng_.Between(1, 2)}};
    open.run = {run_, unnamed_};
    for (Site* site : {&alone_, &batched_}) {
      open.opened_at = site->rig.state().index;
      tenures_[rank] = site->rig.Apply(kStream, open).tenure;
    }
  }

  void AddBoxes(core::Layout& layout, std::uint32_t array, Rank rank) {
    const std::uint32_t bytes = SizeOf(declaration_.arrays[array].dtype);
    const std::uint64_t start = rng_.Percent(2) ? rng_.Below(8 * kRanks) : 8 * rank;
    core::Append(layout, array, bytes, {{start}, {cuts_[array] == 0 ? 8U : 3U}});
    if (cuts_[array] == 2) core::Append(layout, array, bytes, {{start + 4}, {2}});
  }

  void AddCalls(Rank rank, std::vector<Call>& calls) {
    core::Author author{tenures_[rank] - (tenures_[rank] > 1 && rng_.Percent(5) ? 1 : 0)};
    if (author.tenure == 0) author = {0, run_, unnamed_};
    const std::uint32_t end = rng_.Percent(50) ? kArrays : rng_.Between(1U, kArrays);
    for (std::uint32_t array = rng_.Percent(50) ? 0 : rng_.Below(end); array < end; ++array) {
      if (rng_.Percent(5)) continue;
      Call call{.rank = rank, .values = rng_.Percent(2) ? 1U : 0U, .author = author};
      AddBoxes(call.layout, array, rank);
      while (array + 1 < end && rng_.Percent(4)) AddBoxes(call.layout, ++array, rank);
      if (rng_.Percent(3)) call.shared[kArrays] = {std::byte(rng_.Percent(10))};
      call.seal = array + 1 == kArrays && rng_.Percent(25);
      calls.push_back(std::move(call));
    }
    if (has_lists_ && rng_.Percent(30)) {
      calls.push_back({.rank = rank, .author = author});
      core::Append(calls.back().layout, {.name = {100U * rank, 1}, .table_bytes = 4, .bytes = 5});
    }
    if (calls.empty() || rng_.Percent(15))
      calls.push_back({.rank = rank, .seal = true, .author = author});
  }

  // For each call, whether an unfinished step has bytes in its first box of any array.
  [[nodiscard]] std::vector<bool> FindTaken(Step step, std::span<const Call> calls) const {
    std::vector<bool> taken(calls.size());
    const core::StagedStep* staged = alone_.rig.Find(kStream, step);
    if (staged == nullptr || staged->complete()) return taken;
    const auto held = alone_.Read(*staged);
    for (std::size_t put = 0; put < calls.size(); ++put) {
      std::set<std::uint32_t> seen;
      for (const core::Patch& patch : calls[put].layout) {
        for (std::uint32_t index = 0; index < patch.arrays; ++index) {
          const std::uint32_t array = patch.first_array + index;
          const std::uint64_t start = patch.box.start[0];
          if (seen.insert(array).second &&
              held.lower_bound({array, start}) !=
                  held.lower_bound({array, start + patch.box.count[0]}))
            taken[put] = true;
        }
      }
    }
    return taken;
  }

  // Each rank stops at its first put that is not accepted. If any put's place is taken, or only
  // some are fenced, those that would add bytes are left out, and no seal or empty put passes them.
  std::vector<std::string_view> PutInTurn(Step step, std::span<const Call> calls) {
    const std::vector<bool> taken = FindTaken(step, calls);
    const auto fenced = std::ranges::count_if(calls, [&](const Call& call) {
      return !core::CheckOwner(kStream, alone_.rig.StreamOf(kStream), call.rank,
                               call.author.tenure);
    });
    const bool sifts =
        std::ranges::count(taken, true) > 0 || (fenced > 0 && fenced < std::ssize(calls));
    std::vector<std::string_view> verdicts;
    std::set<Rank> failed;
    std::set<Rank> left;
    for (const Call& call : calls) {
      const core::StagedStep* staged = alone_.rig.Find(kStream, step);
      if (sifts && staged != nullptr && !staged->complete() && !failed.contains(call.rank) &&
          ((!call.layout.empty() && !taken[verdicts.size()]) ||
           ((call.seal || call.layout.empty()) && left.contains(call.rank)))) {
        left.insert(call.rank);
        verdicts.push_back(kAgain);
        continue;
      }
      verdicts.push_back(failed.contains(call.rank)
                             ? kAgain
                             : VerdictOf(alone_.rig.Apply(kStream, alone_.Alone(step, call))));
      if (verdicts.back() != kAccepted) failed.insert(call.rank);
    }
    return verdicts;
  }

  void Put(Step step, std::span<const Call> calls) {
    if (rng_.Percent(15)) {
      for (const Call& call : calls) PutAlone(step, call);
      return;
    }
    const core::CommitBatch batch = batched_.Together(step, calls);
    const auto verdicts = VerdictsOf(batched_.rig.Apply(kStream, batch), calls.size());
    ASSERT_EQ(verdicts, PutInTurn(step, calls));
    for (const std::string_view verdict : verdicts) ++reached_[std::string(verdict)];
    if (std::set(verdicts.begin(), verdicts.end()).size() > 1) ++reached_["partly accepted"];
    std::vector<Call> rest;
    for (std::size_t put = 0; put < calls.size(); ++put) {
      if (verdicts[put] == kAgain) rest.push_back(calls[put]);
    }
    if (!rest.empty() && rest.size() < calls.size() && rng_.Percent(50)) return Put(step, rest);
    for (std::size_t put = 0; put < calls.size(); ++put) {
      if (verdicts[put] == kAgain && rng_.Percent(50)) PutAlone(step, calls[put]);
    }
    if (std::cmp_less(std::ranges::count(verdicts, kAccepted), calls.size()) || !rng_.Percent(30))
      return;
    // Its answer was lost.
    const auto repeated = VerdictsOf(batched_.rig.Apply(kStream, batch), calls.size());
    EXPECT_EQ(repeated, PutInTurn(step, calls));
  }

  // To a put that could repeat one of a series. For others, the ledger may be the one to refuse.
  static bool GatewayObjects(const Site& site, Step step, const Call& call) {
    if (call.layout.empty() ||
        call.layout.back().first_array + call.layout.back().arrays > call.layout[0].first_array + 1)
      return false;
    wire::Begin begin{kStream, site.rig.StreamOf(kStream).epoch(), {step}, call.rank};
    begin.outline = {call.packed().value().digest, core::BytesOf(call.layout)};
    begin.author = call.author;
    return node::Lookups(site.rig.state()).ObjectionTo(begin).has_value();
  }

  void PutAlone(Step step, const Call& call) {
    const auto put = [&](Site& site) {
      core::Commit commit = site.Alone(step, call);
      if (commit.layout) commit.layout->body.reset();
      core::Outcome outcome = site.rig.Apply(kStream, commit);
      commit.layout = call.packed();
      if (outcome.needs_body) outcome = site.rig.Apply(kStream, commit);
      commit.checked = outcome.to_check;
      if (outcome.to_check) outcome = site.rig.Apply(kStream, commit);
      return std::pair(VerdictOf(outcome), commit.checked);
    };
    const bool objects_alike =
        GatewayObjects(batched_, step, call) == GatewayObjects(alone_, step, call);
    const auto verdict = put(alone_);
    // A gateway searches only the rank's own series, so it may be the first to refuse another's
    // box.
    EXPECT_TRUE(objects_alike || verdict.first != kAccepted);
    EXPECT_EQ(put(batched_), verdict);
    if (verdict.second) ++reached_["lists checked"];
  }

  void Compare(Step step) {
    const core::StagedStep* one = alone_.rig.Find(kStream, step);
    const core::StagedStep* other = batched_.rig.Find(kStream, step);
    ASSERT_EQ(one == nullptr, other == nullptr);
    if (one == nullptr) return;
    EXPECT_EQ(Encode(one->sealed), Encode(other->sealed));
    EXPECT_EQ(one->authors.run, other->authors.run);
    EXPECT_EQ(one->contents.written_bytes, other->contents.written_bytes);
    EXPECT_EQ(one->contents.CountPuts(), other->contents.CountPuts());
    EXPECT_EQ(CutOf(*one), CutOf(*other));
    ASSERT_EQ(one->repeats.runs.size(), other->repeats.runs.size());
    for (std::size_t run = 0; run < one->repeats.runs.size(); ++run) {
      for (Step put = 0; put <= one->contents.CountPuts(); ++put) {
        EXPECT_EQ(one->repeats.runs[run].puts.Has(put), other->repeats.runs[run].puts.Has(put));
      }
      ++reached_["two runs"];
    }
    EXPECT_EQ(alone_.Read(*one), batched_.Read(*other));
    if (other->complete()) CompareAfterCatalogReturns(*other);
  }

  // In a copy that has been through a snapshot.
  void CompareAfterCatalogReturns(const core::StagedStep& staged) {
    core::State state = Decode<core::State>(Encode(batched_.rig.state())).value();
    core::RebuildLookups(state);
    core::StagedStep& copy = state.steps.at(staged.generation);
    const Bytes catalog = EncodeCatalog(copy);
    ++reached_[fmt::format("catalog of format {}", catalog.front())];
    DropCatalog(state, copy);
    EXPECT_EQ(copy.put_count(), staged.put_count());
    RestoreCatalog(state, copy, catalog);
    EXPECT_EQ(EncodeCatalog(copy), EncodeCatalog(staged));
    EXPECT_EQ(copy.metadata.puts, staged.metadata.puts);
    EXPECT_EQ(batched_.Read(copy), batched_.Read(staged));
  }

  sim::Rng rng_;
  std::map<std::string, int>& reached_;
  Declaration declaration_{.participants = kRanks, .consumers = {{"analysis", 1}}};
  std::vector<int> cuts_;  // By array: a rank's whole part, a piece of that, or two pieces.
  bool has_lists_ = false;
  bool unnamed_ = false;
  std::string run_ = "first";
  std::map<Rank, core::Tenure> tenures_;
  Site alone_;
  Site batched_;
};

TEST(Batches, GiveEachPutTheOutcomeThatItHasAlone) {
  std::map<std::string, int> reached;
  for (std::uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    Twins twins(seed, reached);
    for (int event = 0; event < 100 && !HasFailure(); ++event) {
      SCOPED_TRACE(fmt::format("seed {}, event {}", seed, event));
      twins.Event();
    }
  }
  for (const char* what : {"accepted", "again", "conflict", "overlap", "fenced", "invalid_argument",
                           "partly accepted", "lists checked", "two runs", "catalog of format 5"}) {
    EXPECT_GT(reached[what], 20) << what;
  }
}

// Each rank has 40 floats of each variable.
class ManyVariables : public testing::Test {
 protected:
  static constexpr Rank kRanks = 8;
  static constexpr std::uint32_t kVariables = 300;

  const core::StagedStep& Declare(Step step) {
    Declaration declaration{.participants = kRanks, .consumers = {{"analysis", 1}}};
    for (std::uint32_t array = 0; array < kVariables; ++array) {
      declaration.arrays.push_back({fmt::format("v{}", array), DType::kFloat32, {40 * kRanks}});
    }
    site_.rig.Apply(kStream, DeclareOf(step, declaration));
    return *site_.rig.Find(kStream, step);
  }

  static std::vector<Call> Calls(Rank rank, std::uint32_t first = 0,
                                 std::uint32_t end = kVariables) {
    std::vector<Call> calls;
    for (std::uint32_t array = first; array < end; ++array) {
      calls.push_back({.rank = rank, .seal = array + 1 == kVariables, .author = {.run = "run"}});
      core::Append(calls.back().layout, array, 4, {{40 * rank}, {40}});
    }
    return calls;
  }

  std::vector<std::string_view> Put(Step step, const std::vector<Call>& calls) {
    return Send(site_.Together(step, calls), calls.size());
  }
  std::vector<std::string_view> Send(const core::CommitBatch& batch, std::size_t puts) {
    return VerdictsOf(site_.rig.Apply(kStream, batch), puts);
  }
  static std::vector<std::string_view> All(std::size_t puts) { return {puts, kAccepted}; }

  Site site_;
};

TEST_F(ManyVariables, CostTheLedgerLittleMoreThanTheirDigests) {
  for (Step step = 0; step < 3; ++step) {
    const core::StagedStep& staged = Declare(step);
    const std::uint64_t before = site_.rig.state().metadata_bytes;
    for (Rank rank = 0; rank < kRanks; ++rank) ASSERT_EQ(Put(step, Calls(rank)), All(kVariables));
    ASSERT_TRUE(staged.complete());
    EXPECT_EQ(staged.tiles().size(), 2 * kRanks);
    EXPECT_LT(site_.rig.state().metadata_bytes - before, 55 * kVariables * kRanks);
    core::Layout wanted{{0, kVariables, 4, {{0}, {40 * kRanks}}}};
    EXPECT_EQ(PlanFor(staged, wanted).matches.size(), 2 * kRanks);
  }
  EXPECT_EQ(site_.rig.state().tilings.size(), 1);
}

TEST_F(ManyVariables, FitTheRoomOfOnePutARank) {
  const core::StagedStep& staged = Declare(0);
  const std::uint64_t reserved = staged.room.reservation.value();
  for (Rank rank = 0; rank < kRanks; ++rank) ASSERT_EQ(Put(0, Calls(rank)), All(kVariables));
  EXPECT_LE(staged.contents.stored_bytes, reserved);
}

TEST_F(ManyVariables, ARepeatThatIsCutElsewhereAddsOnlyWhatIsNewAndStaysCompact) {
  const core::StagedStep& staged = Declare(0);
  ASSERT_EQ(Put(0, Calls(0, 0, 37)), All(37));
  ASSERT_EQ(Put(0, Calls(0, 37, 101)), All(64));
  const std::uint64_t before = staged.contents.stored_bytes;
  std::vector<std::string_view> sifted = All(101);
  sifted.resize(kVariables, kAgain);
  ASSERT_EQ(Put(0, Calls(0)), sifted);
  EXPECT_EQ(staged.contents.stored_bytes, before);
  ASSERT_EQ(Put(0, Calls(0, 101)), All(kVariables - 101));
  EXPECT_EQ(staged.contents.CountPuts(), kVariables);
  EXPECT_LE(staged.contents.puts.size(), 12);
  const std::uint64_t stored = staged.contents.stored_bytes;
  EXPECT_EQ(Put(0, Calls(0)), All(kVariables));
  EXPECT_EQ(staged.contents.stored_bytes, stored);
  EXPECT_EQ(staged.fences.puts.size(), 2);
}

TEST_F(ManyVariables, ACopyOfABatchAddsNothingThatTheFirstLeftOut) {
  const core::StagedStep& staged = Declare(0);
  core::CommitBatch batch = site_.Together(0, Calls(0, 0, 4));
  core::CommitBatch part = batch;
  part.members = site_.Together(0, Calls(0, 0, 2)).members;
  ASSERT_EQ(Send(part, 2), All(2));
  EXPECT_EQ(Send(batch, 4), std::vector({kAccepted, kAccepted, kAgain, kAgain}));
  batch.placement.reset();
  EXPECT_EQ(Send(batch, 4), std::vector({kAccepted, kAccepted, kAgain, kAgain}));
  EXPECT_EQ(staged.contents.CountPuts(), 2);
}

// Its bytes would stay in the stripes, beside those that it brings when it comes again.
TEST_F(ManyVariables, ABatchAddsNothingIfOneOfItsPutsLacksItsLayout) {
  const core::StagedStep& staged = Declare(0);
  const std::vector<Call> calls{Calls(0, 0, 1).front(), Calls(1, 0, 1).front()};
  core::CommitBatch batch = site_.Together(0, calls);
  batch.members.back().layout.value().body.reset();
  EXPECT_EQ(Send(batch, 2), std::vector({kAgain, kAgain}));
  EXPECT_EQ(staged.contents.stored_bytes, 0U);
  EXPECT_EQ(Put(0, calls), All(2));
}

TEST_F(ManyVariables, AMalformedSeriesChangesNothing) {
  const core::StagedStep& staged = Declare(0);
  const std::vector<std::function<void(core::Member&)>> flaws{
      [](core::Member& series) { series.series.resize(series.series.size() + 8); },
      [](core::Member& series) { series.series.resize(series.series.size() + 1); },
      [](core::Member& series) { series.seal = true; },
      [](core::Member& series) { series.layout.reset(); },
      [](core::Member& series) { series.layout.value().body.reset(); },
      [](core::Member& series) { ++series.layout.value().digest.low; },
      [](core::Member& series) { series.start = kGiB; }};
  for (const auto& flaw : flaws) {
    core::CommitBatch batch = site_.Together(0, Calls(0, 0, 4));
    flaw(batch.members.at(0));
    const std::size_t puts = batch.members[0].puts();
    EXPECT_EQ(Send(batch, puts).front(), "invalid_argument");
  }
  EXPECT_TRUE(staged.contents.puts.empty());
}

}  // namespace
}  // namespace sluice::test
