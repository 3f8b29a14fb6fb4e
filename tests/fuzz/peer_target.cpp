// Messages of every kind between the nodes of a running cluster, as if from one of them. They may
// mislead it, since nodes trust each other, but must crash no node. Only an entry that cannot be
// decoded stops the node that is fed it, by design, so none is sent.
#include <spdlog/spdlog.h>

#include "core/ledger.h"
#include "fuzz/endpoint.h"
#include "fuzz/target.h"
#include "sim/cluster.h"
#include "wire/control_messages.h"
#include "wire/handshake.h"

namespace sluice::fuzz {
namespace {

constexpr NodeId kNodes = 3;

struct Letter {
  NodeId from = 0;
  NodeId to = 0;
  std::vector<wire::PeerMessage> messages;
};
using Mail = std::vector<Letter>;

bool IsBatch(ByteView batch) { return Decode<core::Batch>(batch).has_value(); }

bool HasSoundEntries(const wire::PeerMessage& message) {
  const auto* fed = std::get_if<wire::Entry>(&message);
  if (fed == nullptr || fed->entry.empty()) return true;
  codec::Reader reader(fed->entry);
  const auto items = reader.Next<std::vector<Bytes>>();
  const bool ends_well =
      reader.Finished() || (reader.Next<std::uint64_t>() != 0 && reader.Finished());
  return ends_well && !items.empty() && items[0] == Bytes{core::kLedgerFormat} &&
         std::all_of(items.begin() + 1, items.end(), IsBatch);
}

// A batch that the fuzzer has changed into another is logged. The rest were damaged on their way.
wire::PeerMessage AsSent(wire::PeerMessage message) {
  const auto mend = [](auto& held) {
    if constexpr (requires { held.Sum(); }) held.checksum = held.Sum();
  };
  std::visit(mend, message);
  if (auto* upward = std::get_if<wire::Upward>(&message)) {
    for (wire::Propose& proposal : upward->batches) {
      if (IsBatch(proposal.batch)) proposal.checksum = ChecksumOf(proposal.batch);
    }
  }
  return message;
}

bool Accepts(const Mail& mail) {
  for (const Letter& letter : mail) {
    if (!std::ranges::all_of(letter.messages, HasSoundEntries)) return false;
  }
  spdlog::set_level(spdlog::level::off);
  const sim::Plan plan{
      .nodes = kNodes,
      .policy = {.min_fragment_bytes = kBlockBytes, .max_fragment_bytes = kBlockBytes},
      .arena_bytes = 256 * kKiB,
      .ledger_bytes = 6 * kMiB};
  sim::World world(1, plan.link);
  sim::Report report;
  sim::Cluster cluster(world, plan, report);
  const auto answers = [](const sim::Machine& machine) {
    return machine.node && machine.node->View().has_quorum;
  };
  const auto all_answer = [&] { return std::ranges::all_of(cluster.machines(), answers); };
  while (!all_answer()) world.RunFor(100ms);

  sim::Process& sender = world.Spawn("sender");
  for (const auto& [from, to, messages] : mail) {
    const sim::Machine& receiver = cluster.machines()[to % kNodes];
    Endpoint link(wire::Dial(sender.loop(), {receiver.address, sim::kControlPort},
                             cluster.file().credentials));
    const Address address{cluster.machines()[from % kNodes].address, sim::kControlPort};
    link.Send(Encode(wire::ControlMessage(wire::Introduce{from, receiver.id, address})));
    for (const auto& message : messages) link.Send(Encode(wire::ControlMessage(AsSent(message))));
    world.RunFor(5ms);
  }
  world.RunFor(300ms);
  return all_answer();
}

// The feed's messages count only from the node that feeds, so each goes every way.
Corpus<Mail> Mails() {
  const Bytes batch = Encode(core::Batch{Incarnation{1}, 1, {core::Barrier{}}});
  std::vector<wire::PeerMessage> messages{
      wire::Upward{{{1, Token{1}, batch}}, {{.node = 1}}, {{.probe = {0, 1, true}, .node = 1}}},
      wire::Upward{{{1, Token{1}, Bytes(batch.begin(), batch.end() - 1), ChecksumOf(batch)}}},
      wire::Entry{1, core::EntryOf({batch})},
      wire::Pulse{.term = 1, .leader = 0},
      wire::Complaints{{{}}},
      wire::Clocks{{{}}, {{}}},
      wire::Echo{0, 1, 2}};
  boost::mp11::mp_for_each<wire::PeerMessage>([&](auto kind) { messages.emplace_back(kind); });
  Corpus<Mail> corpus;
  for (const wire::PeerMessage& message : messages) {
    Mail& mail = corpus.sound.emplace_back();
    for (NodeId to = 0; to < kNodes; ++to) {
      for (const NodeId ahead : {1, 2}) {
        mail.push_back({static_cast<NodeId>((to + ahead) % kNodes), to, {message}});
      }
    }
  }
  return corpus;
}

}  // namespace

FuzzTarget PeerTarget() { return StructuredTarget("peer", Accepts, Mails); }

}  // namespace sluice::fuzz
