// A DataPath and real stores with their servers, on the fake network.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "port/data_server.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/world.h"
#include "transfer/jobs/transfer.h"
#include "transfer/links/stand_in.h"

namespace sluice::transfer {

inline constexpr Generation kGeneration{7};

struct RigOptions {
  std::size_t nodes = 6;
  std::size_t nodes_per_domain = 1;
  // Small fragments, so that small puts have many stripes.
  StripePolicy policy{.min_fragment_bytes = 8 * kKiB, .max_fragment_bytes = 32 * kKiB};
  std::size_t arena_bytes = 4 * kMiB;
  std::uint64_t seed = 1;
  sim::Link link{};
  std::uint64_t flash_bytes_per_s = 0;
  bool stand_ins = false;
};

class Rig {
 public:
  struct Node {
    sim::Process* process = nullptr;
    sim::FakeLoop* flash_loop = nullptr;
    Bytes arena;
    sim::FakeDirectory flash{sim::FakeDirectory::Kind::kDirect};
    std::unique_ptr<store::Store> store;
    std::unique_ptr<StandIn> stand_in;
    std::unique_ptr<port::DataServer> server;
  };

  struct Client {
    sim::Process& process;
    std::unique_ptr<DataPath> path;
  };

  explicit Rig(const RigOptions& options = {});

  sim::World& world() { return world_; }
  DataPath& path() { return *path_; }
  sim::FakeLoop& client_loop() { return client_.loop(); }
  Node& node(NodeId id) { return nodes_[id]; }
  [[nodiscard]] const ClusterMap& map() const { return map_; }
  static std::string HostOf(NodeId id) { return fmt::format("host{}", id); }
  static constexpr const char* kClientHost = "client";

  // Another process, with the map as it is now.
  Client NewClient(const std::string& host = kClientHost);

  void Crash(NodeId id);
  // A new incarnation, over whatever is in the node's arena. It answers as `claimed`.
  void Start(NodeId id, std::optional<NodeId> claimed = {});
  void Wipe(NodeId id);
  void Fill(NodeId id);
  // Leaves every node's fragments on flash only.
  void SpillAll();
  // Flips a bit in the node's copy of these bytes.
  void Corrupt(NodeId id, ByteView bytes);
  std::byte* FindInArena(NodeId id, ByteView bytes);
  void SetState(NodeId id, NodeState state);
  void SetAilment(NodeId id, Ailment ailment);
  void SetAddress(NodeId id, Address address);
  [[nodiscard]] std::uint64_t HeldBytes(NodeId id);
  [[nodiscard]] std::uint64_t BytesSentByNodes();

  Bytes RandomBytes(std::size_t size);

  // Runs the world until the transfer that `start` makes has ended.
  template <class T>
  Result<T> Await(const std::function<std::unique_ptr<Transfer>(DataPath::Done<T>)>& start) {
    std::optional<Result<T>> result;
    const Instant began = world_.Now();
    std::unique_ptr<Transfer> transfer = start([&](Result<T> outcome) {
      EXPECT_FALSE(result) << "called back twice";
      result = std::move(outcome);
      transfer.reset();
    });
    EXPECT_FALSE(result) << "called back at once";
    Check(world_.RunUntil([&] { return result.has_value(); }, 120s), "a transfer ends by itself");
    took_ = world_.Now() - began;
    return *result;
  }
  // Simulated time, of the last transfer awaited.
  [[nodiscard]] Duration took() const { return took_; }

  Result<StoredPut> Put(const PutJob& job);
  Result<StoredPut> Put(const Bytes& bytes, double home = 0);
  // Aborts with the error, if there is one.
  Placement MustPut(const Bytes& bytes, double home = 0);
  Result<Digest> DigestOnly(const PutJob& job);
  Status Get(const GetJob& job);
  Result<Bytes> GetAll(const Placement& placement);
  Result<Bytes> Recover(const Placement& placement, std::uint32_t fragment);

 private:
  sim::World world_;
  RigOptions options_;
  ClusterMap map_;
  std::deque<Node> nodes_;
  sim::Process& client_;
  std::unique_ptr<DataPath> path_;
  Duration took_{};
};

PutJob PutOf(const Bytes& bytes, double home = 0);
GetJob GetOf(const Placement& placement, Bytes& into);

testing::AssertionResult Holds(const Result<Bytes>& result, const Bytes& expected);
// Every fragment with bytes has a node, and no stripe uses a domain twice.
testing::AssertionResult WellPlaced(const Placement& placement, const ClusterMap& map);

template <class T>
testing::AssertionResult FailsWith(const Result<T>& result, Code code, std::string_view text = {}) {
  if (result) return testing::AssertionFailure() << "it succeeded";
  const Error& error = result.error();
  if (error.code == code && error.message.find(text) != std::string::npos) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << CodeName(error.code) << ": " << error.message;
}

}  // namespace sluice::transfer
