#include "unit/transfer/rig.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "store/served.h"

namespace sluice::transfer {
namespace {

constexpr std::uint16_t kPort = 7001;

wire::Credentials TestCredentials() { return {"rig", {std::byte{1}}}; }

}  // namespace

Rig::Rig(const RigOptions& options)
    : world_(options.seed, options.link),
      options_(options),
      map_{.policy = options.policy},
      nodes_(options.nodes),
      client_(world_.Spawn(kClientHost)),
      path_(DataPath::Create(client_.loop(), TestCredentials())) {
  for (std::size_t id = 0; id < options.nodes; ++id) {
    map_.nodes.push_back({.data = {HostOf(id), kPort},
                          .domain = static_cast<NodeId>(id / options.nodes_per_domain),
                          .state = NodeState::kUp});
    nodes_[id].arena.resize(options.arena_bytes);
  }
  for (std::size_t id = 0; id < options.nodes; ++id) Start(id);
  path_->SetMap(map_);
}

Rig::Client Rig::NewClient(const std::string& host) {
  sim::Process& process = world_.Spawn(host);
  Client client{process, DataPath::Create(process.loop(), TestCredentials())};
  client.path->SetMap(map_);
  return client;
}

void Rig::Crash(NodeId id) {
  Node& node = nodes_[id];
  node.process->Kill();
  node.server.reset();
  node.stand_in.reset();
  node.store.reset();
}

void Rig::Start(NodeId id, std::optional<NodeId> claimed) {
  Node& node = nodes_[id];
  node.process = &world_.Spawn(HostOf(id));
  sim::FakeLoop& loop = node.process->loop();
  node.flash_loop = &node.process->NewLoop();
  node.store = store::Store::Open({.arena = node.arena,
                                   .owner = id + 1U,
                                   .flash = &node.flash,
                                   .flash_loop = node.flash_loop,
                                   .flash_bytes = kGiB,
                                   .flash_bytes_per_s = options_.flash_bytes_per_s})
                   .value();
  node.store->AllowFlashUpkeep();
  if (options_.stand_ins) {
    store::Served& served = node.store->served();
    node.stand_in = std::make_unique<StandIn>(
        loop, TestCredentials(),
        std::bind_front(&store::ReadService::TryTakeScratch, &served.reads));
    node.stand_in->SetMap(map_);
    served.stand_in = std::bind_front(&StandIn::Read, node.stand_in.get());
  }
  node.server = port::DataServer::Create(loop, *node.store,
                                         {claimed.value_or(id), Incarnation{loop.Random()}});
  node.process->Listen(kPort, loop, [&node, &loop](std::unique_ptr<io::Channel> channel) {
    node.server->Serve(wire::Admit(loop, std::move(channel), TestCredentials()));
  });
}

void Rig::Wipe(NodeId id) {
  Crash(id);
  std::ranges::fill(nodes_[id].arena, std::byte{0});
  Start(id);
}

void Rig::Fill(NodeId id) {
  Bytes body(kBlockBytes + ChecksumBytes(kBlockBytes));
  WriteChecksums(ByteView(body).first(kBlockBytes), ByteSpan(body).subspan(kBlockBytes));
  FragmentId ballast{Generation{1}, PutId{1}};
  while (nodes_[id].store->Insert(ballast, kBlockBytes, body)) ++ballast.index;
}

void Rig::SpillAll() {
  for (Node& node : nodes_) node.store->SetSpillOrder({kGeneration});
  world_.RunFor(5s);
  for (Node& node : nodes_) node.store->Trim(kGeneration, 0);
}

void Rig::Corrupt(NodeId id, ByteView bytes) {
  std::byte* found = FindInArena(id, bytes);
  ASSERT_NE(found, nullptr) << "node " << id << " does not hold those bytes";
  *found ^= std::byte{1};
}

std::byte* Rig::FindInArena(NodeId id, ByteView bytes) {
  Bytes& arena = nodes_[id].arena;
  const auto found = std::search(arena.begin(), arena.end(), bytes.begin(), bytes.end());
  return found == arena.end() ? nullptr : &*found;
}

void Rig::SetState(NodeId id, NodeState state) {
  map_.nodes[id].state = state;
  ++map_.version;
  path_->SetMap(map_);
}

void Rig::SetAilment(NodeId id, Ailment ailment) {
  map_.nodes[id].ailment = ailment;
  path_->SetMap(map_);
}

void Rig::SetAddress(NodeId id, Address address) {
  map_.nodes[id].data = std::move(address);
  ++map_.version;
  path_->SetMap(map_);
}

std::uint64_t Rig::HeldBytes(NodeId id) {
  std::uint64_t bytes = 0;
  for (const Generation generation : nodes_[id].store->Generations()) {
    for (const store::HeldFragment& held : nodes_[id].store->Inventory(generation)) {
      bytes += held.length;
    }
  }
  return bytes;
}

std::uint64_t Rig::BytesSentByNodes() {
  std::uint64_t bytes = 0;
  for (std::size_t id = 0; id < nodes_.size(); ++id)
    bytes += world_.network().SentBytes(HostOf(id));
  return bytes;
}

Bytes Rig::RandomBytes(std::size_t size) {
  Bytes bytes(size);
  for (std::size_t at = 0; at < size; at += sizeof(std::uint64_t)) {
    const std::uint64_t word = world_.rng().Next();
    std::memcpy(&bytes[at], &word, std::min(sizeof word, size - at));
  }
  return bytes;
}

Result<StoredPut> Rig::Put(const PutJob& job) {
  return Await<StoredPut>([&](auto done) { return path_->Put(job, std::move(done)); });
}

Result<StoredPut> Rig::Put(const Bytes& bytes, double home) { return Put(PutOf(bytes, home)); }

Placement Rig::MustPut(const Bytes& bytes, double home) {
  const Result<StoredPut> stored = Put(bytes, home);
  if (!stored) Panic(stored.error().message);
  EXPECT_TRUE(WellPlaced(stored->placement, map_));
  return stored->placement;
}

Result<Digest> Rig::DigestOnly(const PutJob& job) {
  return Await<Digest>([&](auto done) { return path_->DigestOnly(job, std::move(done)); });
}

Status Rig::Get(const GetJob& job) {
  return Await<void>([&](auto done) { return path_->Get(job, std::move(done)); });
}

Result<Bytes> Rig::GetAll(const Placement& placement) {
  Bytes bytes(placement.striping.bytes);
  return Get(GetOf(placement, bytes)).map([&] { return std::move(bytes); });
}

Result<Bytes> Rig::Recover(const Placement& placement, std::uint32_t fragment) {
  return Await<Bytes>([&](auto done) {
    return path_->Recover({StripedFragment::Of(kGeneration, placement, fragment)},
                          [done](const Result<SharedBody>& body) {
                            done(body.map([](const SharedBody& bytes) {
                              return Bytes(bytes->begin(), bytes->end());
                            }));
                          });
  });
}

PutJob PutOf(const Bytes& bytes, double home) {
  return {kGeneration, {{bytes.data(), {.run_bytes = bytes.size()}}}, home};
}

GetJob GetOf(const Placement& placement, Bytes& into) {
  const geometry::Strided whole{.run_bytes = into.size()};
  return {kGeneration, {placement}, {{0, whole, into.data(), whole}}};
}

testing::AssertionResult Holds(const Result<Bytes>& result, const Bytes& expected) {
  if (!result) return testing::AssertionFailure() << result.error().message;
  if (*result == expected) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << "they differ at byte "
         << std::ranges::mismatch(*result, expected).in1 - result->begin();
}

testing::AssertionResult WellPlaced(const Placement& placement, const ClusterMap& map) {
  const Striping& striping = placement.striping;
  if (placement.nodes.size() != striping.fragments() || striping.parity != map.policy.parity) {
    return testing::AssertionFailure() << "the stripes have the wrong shape";
  }
  std::set<NodeId> domains;
  for (std::size_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    if (fragment % striping.width() == 0) domains.clear();
    const NodeId node = placement.nodes[fragment];
    if ((node == kNoNode) != (striping.Span(fragment) == 0) ||
        (node != kNoNode && !domains.insert(map.nodes[node].domain).second)) {
      return testing::AssertionFailure() << "fragment " << fragment << " is on node " << node;
    }
  }
  return testing::AssertionSuccess();
}

}  // namespace sluice::transfer
