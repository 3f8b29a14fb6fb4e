#include "sim/fakes/world.h"

#include <algorithm>

namespace sluice::sim {

Instant FakeLoop::Now() const { return host_.ClockAt(world_.Now()); }

std::uint64_t FakeLoop::Random() { return std::max<std::uint64_t>(world_.rng().Next(), 1); }

void FakeLoop::Post(io::Task task) {
  last_post_ =
      std::max(last_post_, world_.Now() + 1us + world_.rng().Between(0s, world_.post_jitter_));
  world_.At(last_post_, &strand_, std::move(task));
}

void FakeLoop::After(Duration delay, io::Task task) {
  // Time passes even in a chain of timers that never wait, and the longest wait cannot overflow.
  constexpr Duration kLongest = 24h * 365;
  world_.At(world_.Now() + std::clamp<Duration>(delay, 1us, kLongest), &strand_, std::move(task));
}

std::unique_ptr<io::Channel> FakeLoop::ConnectFrom(const std::string& /*own*/,
                                                   const Address& address) {
  return world_.network().Connect({&host_, &strand_}, address);
}

std::unique_ptr<io::Neighbours> FakeLoop::Meet(std::string_view name, std::size_t bytes,
                                               io::Task on_ring) {
  return world_.neighbourhoods_.Meet({&host_, &strand_}, name, bytes, std::move(on_ring));
}

void FakeLoop::Pause(io::Sighting::State as) {
  strand_.paused = true;
  strand_.paused_as = as;
}

void FakeLoop::Resume() { world_.Resume(strand_); }

void Process::Listen(std::uint16_t port, FakeLoop& loop, Network::Accept accept) {
  world_.network().Listen(port, {{&host_, &loop.strand_}, std::move(accept)});
}

void Process::Pause() {
  for (FakeLoop& loop : loops_) loop.Pause(io::Sighting::State::kHalted);
}

void Process::Starve() {
  for (FakeLoop& loop : loops_) loop.Starve();
}

void Process::Resume() {
  for (FakeLoop& loop : loops_) loop.Resume();
}

void Process::Kill() {
  if (!alive()) return;
  for (FakeLoop& loop : loops_) loop.strand_.dead = true;
  world_.network().Reap();
  for (FakeLoop& loop : loops_) world_.End(loop.strand_);
}

World::~World() {
  for (Process& process : processes_) process.Kill();
}

Process& World::Spawn(const std::string& host) {
  Host& machine = network_.HostNamed(host);
  if (!std::exchange(machine.powered, true)) network_.RetryHeldUp();
  return processes_.emplace_back(*this, machine);
}

void World::PowerOff(const std::string& host) {
  network_.HostNamed(host).powered = false;
  for (Process& process : processes_) {
    if (process.host() == host) process.Kill();
  }
}

}  // namespace sluice::sim
