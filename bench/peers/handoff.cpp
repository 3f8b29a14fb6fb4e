#include "handoff.h"

#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <numeric>
#include <sstream>
#include <thread>
#include <vector>

namespace peers {
namespace {

constexpr int kMaxRanks = 1024;
constexpr int kMaxSteps = 1024;
using ByRank = std::array<double, kMaxRanks>;

double Seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double StatusBytes(const std::string& pid, const std::string& field) {
  std::ifstream status("/proc/" + pid + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::stod(line.substr(field.size())) * 1024;
  }
  Die("no " + field + " for process " + pid);
}

double ServerBytes(const std::string& field) {
  std::istringstream pids(Setting("SERVER_PIDS"));
  double sum = 0;
  for (std::string pid; pids >> pid;) sum += StatusBytes(pid, field);
  return sum;
}

std::uint64_t ValueAt(std::uint64_t position, std::uint64_t step) {
  return position * 0x9E3779B97F4A7C15 + (step + 1) * 0xD1B54A32D192ED03;
}

void Generate(Words data, std::size_t first, int step) {
  for (std::size_t i = 0; i < data.size(); ++i) data[i] = ValueAt(first + i, step);
}

void Verify(Words data, std::size_t first, int step) {
  std::uint64_t difference = 0;
  for (std::size_t i = 0; i < data.size(); ++i) difference |= data[i] ^ ValueAt(first + i, step);
  if (difference != 0) Die("wrong bytes in step " + std::to_string(step));
}

void InitBarrier(pthread_barrier_t& barrier, int processes) {
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&barrier, &attributes, processes);
}

}  // namespace

// A host's ranks are numbered from 0, producers first.
struct Job::Board {
  pthread_barrier_t everyone;
  pthread_barrier_t producers;
  std::array<sem_t, 2> places;  // For consumers, and for producers.
  ByRank began;
  ByRank ended;
  ByRank idle_bytes;
  ByRank peak_bytes;
  std::array<ByRank, kMaxSteps> stalls;
  double server_idle_bytes;
};

void Die(const std::string& why) {
  std::fprintf(stderr, "error: %s\n", why.c_str());
  _exit(1);
}

std::string Setting(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) Die(std::string(name) + " is not set: start this through run.sh");
  return value;
}

Shape Shape::Parse(std::span<char*> arguments) {
  if (arguments.size() != 6)
    Die("arguments: PEER PRODUCERS CONSUMERS SLICE_BYTES STEPS COMPUTE_MS");
  const std::size_t slice_bytes = std::stoul(arguments[3]);
  Shape shape{.peer = arguments[0],
              .producers = std::stoi(arguments[1]),
              .consumers = std::stoi(arguments[2]),
              .steps = std::stoi(arguments[4]),
              .compute_ms = std::stoi(arguments[5]),
              .slice = slice_bytes / 8,
              .chunk = std::min(slice_bytes, std::stoul(Setting("CHUNK"))) / 8};
  if (shape.producers < 1 || shape.consumers < 1 || shape.producers % shape.consumers != 0) {
    Die("the consumers must divide the producers");
  }
  if (slice_bytes % 8 != 0 || shape.chunk == 0 || shape.slice % shape.chunk != 0) {
    Die("a slice must be whole chunks of 8-byte words");
  }
  if (shape.steps <= kWarmUpSteps || shape.steps > kMaxSteps) Die("there must be 3 to 1024 steps");
  shape.part = shape.slice * (shape.producers / shape.consumers);
  return shape;
}

Job::Job(Shape shape, bool creates) : shape_(std::move(shape)) {
  if (shape_.consumers % hosts_.count() != 0 || producers() + consumers() > kMaxRanks) {
    Die("the hosts must divide the consumers, and have at most 1024 ranks each");
  }
  const int file = open("board", O_RDWR | O_CREAT, 0600);
  if (file < 0 || ftruncate(file, sizeof(Board)) != 0) Die("cannot open the board");
  void* memory = mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) Die("cannot map the board");
  close(file);
  board_ = static_cast<Board*>(memory);
  if (!creates) return;
  InitBarrier(board_->everyone, producers() + consumers());
  InitBarrier(board_->producers, producers());
  const char* const places = std::getenv("PLACES");
  for (sem_t& kind : board_->places)
    sem_init(&kind, 1, places != nullptr ? std::stoi(places) : kMaxRanks);
  board_->server_idle_bytes = ServerBytes("VmRSS:");
}

void Job::ForkRanks(const std::function<void(int)>& produce,
                    const std::function<void(int)>& consume) const {
  for (int rank = 0; rank < producers() + consumers(); ++rank) {
    const pid_t child = fork();
    if (child < 0) Die("cannot fork");
    if (child > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    rank < producers() ? produce(first_producer() + rank)
                       : consume(first_consumer() + rank - producers());
    _exit(0);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) Die("a rank failed");
  }
}

void Job::InTurn(bool producing, const std::function<void()>& work) const {
  sem_t& places = board_->places[producing ? 1 : 0];
  while (sem_wait(&places) != 0) {
  }
  work();
  sem_post(&places);
}

void Job::Meet(pthread_barrier_t& barrier, int rank) const {
  pthread_barrier_wait(&barrier);
  if (hosts_.count() == 1) return;
  if (rank == 0) std::ignore = hosts_.Most(0);
  pthread_barrier_wait(&barrier);
}

void Job::Produce(int producer, const Transfer& put, void (*after_warm_up)()) const {
  const int rank = producer - first_producer();
  Loop(rank, shape_.slice, after_warm_up, [&](int step, Words data) {
    std::this_thread::sleep_for(std::chrono::milliseconds(shape_.compute_ms));
    Generate(data, producer * shape_.slice, step);
    const double began = Seconds();
    put(step, data);
    board_->stalls[step][rank] = Seconds() - began;
    // A model's ranks exchange halos. Without that they would drift apart, and never contend.
    if (shape_.compute_ms > 0) Meet(board_->producers, rank);
  });
}

void Job::Consume(int consumer, const Transfer& get, void (*after_warm_up)()) const {
  Loop(producers() + consumer - first_consumer(), shape_.part, after_warm_up,
       [&](int step, Words data) {
         get(step, data);
         Verify(data, consumer * shape_.part, step);
       });
}

void Job::Loop(int rank, std::size_t words, void (*after_warm_up)(),
               const Transfer& run_step) const {
  board_->idle_bytes[rank] = StatusBytes("self", "VmRSS:");
  std::vector<std::uint64_t> data(words);
  for (int step = 0; step < shape_.steps; ++step) {
    if (step == kWarmUpSteps) {
      // Drains the pipeline, so that no timed byte moves before the clock starts.
      Meet(board_->everyone, rank);
      if (after_warm_up != nullptr) after_warm_up();
      Meet(board_->everyone, rank);
      board_->began[rank] = Seconds();
    }
    run_step(step, data);
  }
  board_->ended[rank] = Seconds();
  Meet(board_->everyone, rank);
  board_->peak_bytes[rank] = StatusBytes("self", "VmHWM:");
}

void Job::Report() const {
  const auto of_producers = [&](const ByRank& all) { return std::span(all).first(producers()); };
  const auto sum = [](std::span<const double> values) {
    return std::accumulate(values.begin(), values.end(), 0.0);
  };
  const double seconds =
      hosts_.Most(std::ranges::max(board_->ended) - std::ranges::min(of_producers(board_->began)));
  std::vector<double> stalls_ms;
  for (int step = kWarmUpSteps; step < shape_.steps; ++step) {
    stalls_ms.push_back(1e3 * hosts_.Most(std::ranges::max(of_producers(board_->stalls[step]))));
  }
  if (hosts_.index() > 0) return;
  std::ranges::sort(stalls_ms);
  const std::size_t timed = stalls_ms.size();
  const double steps_per_s = static_cast<double>(timed) / seconds;
  const double step_bytes = 8.0 * static_cast<double>(shape_.slice) * shape_.producers;
  std::printf(R"({"verified":true,"gb_per_s":%.5g,"steps_per_s":%.5g,)"
              R"("stall_ms":{"p50":%.3f,"p99":%.3f,"max":%.3f},"stall_share":%.4f,)"
              R"("servers_peak_rss_bytes":%.0f,"servers_idle_rss_bytes":%.0f,)"
              R"("producers_peak_rss_bytes":%.0f,"producers_idle_rss_bytes":%.0f})"
              "\n",
              steps_per_s * step_bytes / 1e9, steps_per_s,
              std::midpoint(stalls_ms[(timed - 1) / 2], stalls_ms[timed / 2]),
              stalls_ms[(timed * 99 + 99) / 100 - 1], stalls_ms.back(),
              sum(stalls_ms) / 1e3 / seconds, ServerBytes("VmHWM:"), board_->server_idle_bytes,
              sum(of_producers(board_->peak_bytes)), sum(of_producers(board_->idle_bytes)));
}

}  // namespace peers
