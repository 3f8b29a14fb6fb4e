// What the other members send to one, with time passing in between. Its log must load afterwards.
#include "consensus/log_file.h"
#include "consensus/messages.h"
#include "fuzz/target.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/lone_host.h"

namespace sluice::fuzz {
namespace {

using namespace consensus;

// The member's own seat is drawn at random, so this stands for it.
constexpr SeatId kOwn = 0x10000;
constexpr SeatId kFirst = 0x10001;
constexpr SeatId kSecond = 0x10002;

struct Delivery {
  NodeId from = 1;
  WithEntries<Message> message;
  std::uint8_t ticks = 0;  // Afterwards.
};
using Deliveries = std::vector<Delivery>;

// Its state is its index.
class CountingHost final : public sim::LoneHost {
 public:
  void Send(NodeId /*to*/, Bytes /*message*/) override {}
  [[nodiscard]] LogIndex Applied() const override { return applied_; }
  void Apply(LogIndex index, ByteView /*entry*/) override {
    Check(index == ++applied_, "entries are applied in order");
  }
  [[nodiscard]] Bytes Snapshot() const override { return Encode(applied_); }
  void Restore(ByteView snapshot) override {
    applied_ = std::max(applied_, Decode<LogIndex>(snapshot).value_or(0));
  }
  [[nodiscard]] Bytes Salvage(std::span<const ByteView> /*unapplied*/, const Disks& /*disks*/,
                              const Lack& /*lack*/, LogIndex first_index) override {
    return Encode(first_index);
  }

 private:
  LogIndex applied_ = 0;
};

void TakeSeat(Membership& membership, SeatId own) {
  for (Server& server : membership) server.seat = server.seat == kOwn ? own : server.seat;
}

void TakeSeat(WithEntries<Message>& message, SeatId own) {
  for (Entry& entry : message.entries) TakeSeat(entry.membership, own);
  if (auto* founding = std::get_if<Founding>(&message.head)) {
    TakeSeat(founding->snapshot.membership, own);
  } else if (auto* raft = std::get_if<RaftMessage>(&message.head)) {
    if (raft->to == kOwn) raft->to = own;
    if (auto* snapshot = std::get_if<Snapshot>(&raft->body)) TakeSeat(snapshot->membership, own);
  }
}

// Whether it came to apply an entry.
bool Accepts(const Deliveries& deliveries) {
  sim::FakeDirectory directory;
  CountingHost host;
  Instant now(1h);
  const std::unique_ptr<consensus::Member> member =
      consensus::Member::Open(0, directory, host, 1, now).value();
  for (Delivery delivery : deliveries) {
    TakeSeat(delivery.message, member->seat().id);
    member->Receive(delivery.from, Encode(delivery.message), now);
    for (int tick = 0; tick < delivery.ticks; ++tick) {
      member->Tick(now += 20ms);
      if (member->Uncommitted() < 4) member->Propose(Bytes(1), now);
    }
  }
  CountingHost restarted;
  Check(consensus::Member::Open(0, directory, restarted, 2, now).has_value(), "its log loads");
  return host.Applied() > kGenesisIndex;
}

Corpus<Deliveries> DeliveryLists() {
  const Membership voters{{kOwn, Role::kVoter}, {kFirst, Role::kVoter}, {kSecond, Role::kVoter}};
  const auto image = [&](LogIndex index) { return Snapshot{{1, index}, voters, Encode(index)}; };
  const auto raft = [](Term term, decltype(RaftMessage::body) body, std::uint8_t ticks = 0,
                       std::vector<Entry> entries = {}) {
    return Delivery{
        1, {RaftMessage{kFirst, kOwn, term, std::move(body)}, std::move(entries)}, ticks};
  };
  const Delivery founded{1, {Founding{1, image(kGenesisIndex)}, {}}, 1};
  const Delivery fed = raft(2, Append{{1, 1}, 3}, 1, {{2, {}, Bytes(1)}, {2, voters, {}}});
  const Testimony testimony{.seat = kFirst, .term = 2, .last = {2, 3}};
  return {{{founded, fed, raft(3, VoteRequest{{2, 3}}), raft(3, image(9), 5)},
           {founded, fed, raft(2, TakeOver{{2, 3}}), raft(3, VoteReply{true}, 2),
            raft(3, AppendReply{0, 4}, 2), raft(3, AppendReply{5, 4}, 50)},
           {founded,
            fed,
            {1, {Inquire{}, {}}, 200},
            {1, {testimony, {}}, 20},
            {1, {Renounce{5, {2, 3}, {}}, {}}, 20},
            {1, {Fetch{}, {}}},
            {1, {Fetched{Encode(LogIndex{4})}, {}}}}},
          {{founded, raft(2, Append{{1, 1}, 2}, 1, {{3, {}, Bytes(1)}})}}};
}

}  // namespace

FuzzTarget ConsensusTarget() { return StructuredTarget("consensus", Accepts, DeliveryLists); }

}  // namespace sluice::fuzz
