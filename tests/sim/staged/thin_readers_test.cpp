// A host's many readers each want some columns of a packed step, while its nodes fail.
#include <list>

#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class ThinReadersTest : public Backlog {
 protected:
  static constexpr NodeId kNodes = 10;

  struct Reader {
    Reader(World& world, Cluster& cluster) : user(world, cluster, "readers") {}

    User user;
    Box box{};
    User::StepPtr open{};
    std::vector<std::uint32_t> got{};
    Call<void> get{};
  };

  void StartWith(Dims shape, Rank readers) {
    Plan plan = PlanFor(kNodes, 0);
    plan.policy = {.parity = parity_};
    plan.arena_bytes = 8 * kMiB;
    plan.ledger_bytes = 64 * kMiB;
    plan.link.port_bytes = 2 * kMiB;
    users_.emplace(GetParam(), std::move(plan));
    user_.emplace(world(), cluster(), "user");
    user().session().SetPacking(transfer::Packing::kAlways);
    shape_ = std::move(shape);
    groups_ = {{"g", readers}};
    const std::uint64_t width = shape_[1] / readers;
    for (Rank rank = 0; rank < readers; ++rank) {
      readers_.emplace_back(world(), cluster()).box = {{0, rank * width}, {shape_[0], width}};
    }
  }

  // Half of its bits are noise.
  [[nodiscard]] static std::uint32_t ValueAt(std::uint64_t attempt, std::uint64_t at) {
    return HashOf(attempt, at) & 0xFFFFU;
  }
  void PutAndOpen() {
    std::vector<std::uint32_t> values(shape_[0] * shape_[1]);
    for (std::size_t at = 0; at < values.size(); ++at) values[at] = ValueAt(attempt_, at);
    const Declaration declaration{.arrays = {{"a", DType::kUint32, shape_}}, .consumers = groups_};
    const client::PutCall put{0,
                              client::Schema::Of(declaration).value(),
                              {{"a", {{0, 0}, shape_}, DType::kUint32, values.data()}}};
    writer_ = user().OpenWriter("s");
    Must(user().Wait(user().Start(User::kPatience, &client::Session::Put, writer_, put)));
    for (Rank rank = 0; Reader & reader : readers_) {
      const User::ReaderPtr state = User::OpenReader("s");
      state->consumer.rank = rank++;
      Result<User::StepPtr> open = reader.user.Wait(reader.user.StartOpen(state, 0));
      if (!open && open.error().code == Code::kRewound) {
        reader.user.session().NoteTaken(*state, open.error());
        open = reader.user.Wait(reader.user.StartOpen(state, 0));
      }
      reader.open = Must(std::move(open));
    }
  }

  void StartGets(Timeout timeout = 40s) {
    for (Reader& reader : readers_) {
      reader.got.assign(reader.box.count[0] * reader.box.count[1], ~0U);
      const std::vector<Target> columns{{"a", reader.box, DType::kUint32, reader.got.data()}};
      reader.get = reader.user.Start(timeout, &client::Session::Get, reader.open, columns);
    }
  }
  bool GetsEndWithin(Duration limit) {
    auto next = readers_.begin();
    const auto ended = [&] {
      while (next != readers_.end() && next->get.done()) ++next;
      return next == readers_.end();
    };
    return world().RunUntil(ended, limit);
  }
  // Each get has the values of that attempt, or has failed in one of those ways.
  void ExpectRight(std::uint64_t attempt, const std::set<Code>& or_else = {}) {
    ASSERT_TRUE(GetsEndWithin(1min));
    for (const Reader& reader : readers_) {
      const Status& status = reader.get.result->value();
      if (!status && or_else.contains(status.error().code)) continue;
      ASSERT_TRUE(Ok(status));
      const auto width = static_cast<std::size_t>(reader.box.count[1]);
      for (std::size_t at = 0; at < reader.got.size(); ++at) {
        const std::uint64_t place = at / width * shape_[1] + reader.box.start[1] + at % width;
        ASSERT_EQ(reader.got[at], ValueAt(attempt, place)) << place;
      }
    }
  }

  // To the readers, and to each other.
  std::uint64_t SentByNodes() {
    std::uint64_t bytes = 0;
    for (const Machine& one : cluster().machines()) {
      bytes += world().network().SentBytes(one.address);
    }
    return bytes;
  }
  [[nodiscard]] std::uint64_t StepBytes() const { return 4 * shape_[0] * shape_[1]; }
  NodeId AnyNode() { return static_cast<NodeId>(world().rng().Below(kNodes)); }
  void PassAMoment() { world().RunFor(world().rng().Between(0us, 2ms) * world().rng().Below(30)); }

  Dims shape_;
  std::list<Reader> readers_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ThinReadersTest, testing::Range<std::uint64_t>(1, 3));

// The nodes pause in turn, though never for long enough to be taken for dead.
TEST_P(ThinReadersTest, FetchNoWholeStripesAroundSlowNodes) {
  StartWith({400, 4096}, 256);
  PutAndOpen();
  Link slow = users_->plan.link;
  slow.bytes_per_s = 100'000'000 / 8;
  world().network().SetLink("readers", slow);
  const std::uint64_t before = SentByNodes();
  StartGets();
  bool ended = false;
  for (NodeId turn = 0; !ended && turn < 100; ++turn) {
    Process& paused = *machine(turn % kNodes).process;
    paused.Pause();
    ended = GetsEndWithin(400ms);
    paused.Resume();
    ASSERT_LT(SentByNodes() - before, 8 * StepBytes());
  }
  ASSERT_TRUE(ended);
  ExpectRight(0);
}

TEST_P(ThinReadersTest, ShareOneRebuildOfADeadNodesFragments) {
  StartWith({2000, 508}, 127);
  PutAndOpen();
  cluster().Kill(machine(AnyNode()));
  const std::uint64_t before = SentByNodes();
  StartGets();
  ExpectRight(0);
  EXPECT_LT(SentByNodes() - before, 4 * StepBytes());
}

TEST_P(ThinReadersTest, OutlastASecondFailureWithTwoParities) {
  parity_ = 2;
  StartWith({2000, 254}, 16);
  PutAndOpen();
  const NodeId first = AnyNode();
  cluster().Kill(machine(first));
  for (const NodeId second : All()) {  // So the helper is among them.
    if (second == first) continue;
    StartGets();
    PassAMoment();
    if (world().rng().Percent(50)) {
      world().network().Isolate(machine(second).address);
    } else {
      cluster().Kill(machine(second));
    }
    ExpectRight(0);
    world().network().Heal();
    cluster().Start(machine(second));
    world().RunFor(300ms);
  }
}

TEST_P(ThinReadersTest, GetNoWrongValuesWhenTooManyNodesDie) {
  StartWith({2000, 254}, 16);
  PutAndOpen();
  const NodeId first = AnyNode();
  CutPower({first});
  StartGets(10s);
  PassAMoment();
  CutPower({static_cast<NodeId>((first + 1) % kNodes)});
  ExpectRight(0, {Code::kDataLost, Code::kUnavailable});
  StartGets(10s);
  ExpectRight(0, {Code::kDataLost, Code::kUnavailable});
}

TEST_P(ThinReadersTest, NeverGetTheValuesOfAnotherAttempt) {
  StartWith({2000, 254}, 16);
  for (; attempt_ < 4; ++attempt_) {
    PutAndOpen();
    Machine& victim = machine(AnyNode());
    cluster().Kill(victim);
    StartGets();
    ExpectRight(attempt_);
    world().RunFor(world().rng().OneOf({0ms, 500ms}));  // The copies are still there, or gone.
    StartGets();
    PassAMoment();
    user().Administer("s", wire::Rewind{0});
    ExpectRight(attempt_, {Code::kRewound});
    cluster().Start(victim);
    world().RunFor(2s);
  }
}

TEST_P(ThinReadersTest, GetNoWrongValuesOfAStepThatIsReleasedMeanwhile) {
  StartWith({2000, 254}, 16);
  PutAndOpen();
  cluster().Kill(machine(AnyNode()));
  StartGets();
  std::vector<Call<void>> releases;
  for (Reader& reader : readers_) {
    releases.push_back(reader.user.Start<void, User::StepPtr>(
        User::kPatience, &client::Session::Release, reader.open));
  }
  ExpectRight(0, {Code::kAlreadyFreed});
  for (const Call<void>& release : releases) EXPECT_TRUE(Ok(user().Wait(release)));
  EXPECT_TRUE(world().RunUntil(
      [&] {
        return std::ranges::all_of(cluster().machines(), [](const Machine& one) {
          return !one.node || one.node->ledger().state().steps.empty();
        });
      },
      30s));
}

}  // namespace
}  // namespace sluice::sim
