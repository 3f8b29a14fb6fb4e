// A seeded world of processes on a fake network. The same seed and calls give the same run.
//
//   sim::World world(seed);
//   sim::Process& server = world.Spawn("a");
//   server.Listen(7000, server.loop(), [&](std::unique_ptr<io::Channel> channel) { ... });
//   auto channel = world.Spawn("b").loop().Connect({"a", 7000});
//   ASSERT_TRUE(world.RunUntil([&] { return answered; }));
//
// The world outlives whatever uses its loops and channels.
#pragma once

#include <deque>

#include "sim/fakes/neighbours.h"
#include "sim/fakes/network.h"

namespace sluice::sim {

class World;

class FakeLoop final : public io::Loop {
 public:
  FakeLoop(World& world, Host& host) : world_(world), host_(host) {}

  [[nodiscard]] Instant Now() const override;
  std::uint64_t Random() override;
  void Post(io::Task task) override;
  void After(Duration delay, io::Task task) override;
  std::unique_ptr<io::Channel> ConnectFrom(const std::string& own, const Address& address) override;
  const std::vector<io::OwnCard>& Cards() override { return host_.own_cards; }
  void SendNow() override {}  // Nothing is held back.
  std::unique_ptr<io::Neighbours> Meet(std::string_view name, std::size_t bytes,
                                       io::Task on_ring) override;

  // Its thread runs no more until Resume, and its neighbours see it so. The clock goes on.
  void Pause(io::Sighting::State as = io::Sighting::State::kBlocked);
  // As if it waited for a core.
  void Starve() { Pause(io::Sighting::State::kRunnable); }
  void Resume();

 private:
  friend class Process;

  World& world_;
  Host& host_;
  Strand strand_;
  Instant last_post_{};
};

class Process {
 public:
  Process(World& world, Host& host) : world_(world), host_(host) { NewLoop(); }

  FakeLoop& loop() { return loops_.front(); }
  FakeLoop& NewLoop() { return loops_.emplace_back(world_, host_); }
  // Until the process ends. `accept` is called on `loop`.
  void Listen(std::uint16_t port, FakeLoop& loop, Network::Accept accept);

  // Connections are still accepted, and fill their windows.
  void Pause();
  void Starve();
  void Resume();
  // Its tasks are destroyed, its peers are told, and its memory is not touched again. Then destroy
  // the objects that ran in it. Not to be called from one of its own tasks.
  void Kill();

  [[nodiscard]] bool alive() const { return !loops_.front().strand_.dead; }
  [[nodiscard]] const std::string& host() const { return host_.name; }

 private:
  World& world_;
  Host& host_;
  std::deque<FakeLoop> loops_;
};

class World : public Scheduler {
 public:
  explicit World(std::uint64_t seed, const Link& link = {})
      : Scheduler(seed), network_(*this, link) {}
  ~World();

  // Powers the host on if need be. The reference lasts as long as the world.
  Process& Spawn(const std::string& host);
  // Kills the host's processes. Peers hear nothing until kGiveUpAfter, or its next Spawn.
  void PowerOff(const std::string& host);

  Network& network() { return network_; }
  Neighbourhoods& neighbourhoods() { return neighbourhoods_; }

  // A posted task waits for up to this long, which shuffles the order between loops.
  void SetPostJitter(Duration jitter) { post_jitter_ = jitter; }

 private:
  friend class FakeLoop;

  Network network_;
  Neighbourhoods neighbourhoods_{*this};
  std::deque<Process> processes_;
  Duration post_jitter_ = 10us;
};

}  // namespace sluice::sim
