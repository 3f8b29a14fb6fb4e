// What one replica pays for a step, with no network: time to apply it, heap, and snapshot.
// It builds at 08ccc9f and later, against libsluice_core. See ../spreading-the-ledger.md.
//   ledger_scale NODES RANKS PUT_BYTES BOXES ARRAYS CHANGING [GROUPS]
// With GROUPS, it applies only the ranks of one group, as a node would that held one part of the table.
#include <malloc.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <numeric>
#include <random>

#include "core/ledger.h"
#if __has_include("core/membership.h")
#include "core/membership.h"
#include "core/views.h"
#define RELEASE 1
#else
#include "core/membership/membership.h"
#include "core/steps/views.h"
#endif

using namespace sluice;
using namespace sluice::core;

double Now() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}
double Heap() { return (mallinfo2().uordblks + mallinfo2().hblkhd) / 1048576.0; }

struct Driver {
  Ledger ledger;
  std::vector<Bytes> batches;
  std::vector<Command> commands;
  std::size_t bytes = 0, log_bytes = 0;
  double ms = 0, longest = 0;

  // Gateways' batches of 16, in entries of 256 KiB, as under load.
  void Send(StreamCommand::Action action) {
    commands.push_back(StreamCommand{"ocean", 0, std::move(action)});
    if (commands.size() == 16) Close();
    if (bytes >= 256 * kKiB) Flush();
  }
  void Close() {
    bytes += batches.emplace_back(Encode(Batch{Incarnation{~0ULL}, 1, std::exchange(commands, {})})).size();
  }
  void Flush() {
    Close();
    const Bytes entry = Encode(std::exchange(batches, {}));
    log_bytes += std::exchange(bytes, 0);
    const double start = Now();
    ledger.ApplyEntry(entry, Incarnation{1});
    const double took = Now() - start;
    ms += took;
    longest = std::max(longest, took);
  }
};

int main(int count, char** words) {
  const std::uint64_t nodes = atoll(words[1]), all_ranks = atoll(words[2]), put_bytes = atoll(words[3]),
                      boxes = atoll(words[4]), arrays = atoll(words[5]), changing = atoll(words[6]),
                      ranks = all_ranks / (count > 7 ? atoll(words[7]) : 1);
  std::mt19937_64 random(1);
  std::vector<NodeInfo> founders;
  for (NodeId id = 0; id < nodes; ++id) {
    founders.push_back({.id = id, .incarnation = Incarnation{random()}, .host = fmt::format("host{}", id),
                        .memory_bytes = kGiB << 10U, .ledger_bytes = 16 * kGiB});
  }
  Driver driver{Ledger(Genesis({}, founders))};
  const State& state = driver.ledger.state();
  const double heap = Heap();
  std::vector<Rank> order(ranks);
  std::iota(order.begin(), order.end(), 0);
  for (const Rank rank : order) {
    driver.Send(SetWriter{rank, Token{random()}, SessionId{HashOf(rank / 128)}, {}, fmt::format("compute{}", rank / 128), 1});
  }
  driver.Flush();
  // One box each is a tile of a grid. Several are runs of cells, dealt to the ranks in turn.
  const std::uint64_t cells = std::max<std::uint64_t>(put_bytes / arrays / boxes / 4, 2), across = 512;
  Declaration declaration{.participants = Rank(ranks), .consumers = {{"analysis", 1}}};
  for (std::uint64_t array = 0; array < arrays; ++array) {
    declaration.arrays.push_back({fmt::format("field{}", array), DType::kUint32,
        boxes == 1 ? std::vector<std::uint64_t>{1, ranks / across + 1, across * cells + 9} : std::vector{ranks * boxes * cells + 9}});
  }
  std::vector<double> steps;
  double most_heap = 0, counted = 0, snapshot_mib = 0, snapshot_ms = 0;
  for (Step step = 0; step < (getenv("STEPS") ? atoll(getenv("STEPS")) : 6); ++step) {
    driver.ms = driver.log_bytes = 0;
    if (step >= 2) driver.Send(Release{step - 2, {"analysis", 0}});
    driver.Send(Declare{step, Named<Declaration>{DigestOf(Encode(declaration)), declaration}});
    driver.Flush();
    std::ranges::shuffle(order, random);
    const std::uint64_t shift = changing ? step : 0;
    for (const Rank rank : order) {
      Layout layout;
      for (std::uint32_t array = 0; array < arrays; ++array) {
        for (std::uint64_t box = 0; box < boxes; ++box) {
          Append(layout, array, 4, boxes == 1 ? Box{{0, rank / across, rank % across * cells + shift}, {1, 1, cells}}
                                              : Box{{(box * ranks + rank) * cells + shift}, {cells}});
        }
      }
      Commit commit{step, rank, true, state.last_generation};
      commit.contents = {random(), random()};
      commit.as_of = state.index;
      Placement placement{PutId{random()}, Striping::For(BytesOf(layout), 8, {})};
      const Striping& striping = placement.striping;
      // Each stripe starts further round an arc of 12 nodes, and skips one node in eight.
      for (std::uint64_t fragment = 0, at = 0, skipped = 0; fragment < striping.fragments(); ++fragment, ++at) {
        if (fragment % striping.width() == 0) skipped = 0;
        if (skipped < 3 && random() % 8 == 0) ++at, ++skipped;
        const NodeId node = (rank * nodes / ranks + at % 12) % nodes;
        placement.nodes.push_back(striping.Length(fragment) > 0 ? node : kNoNode);
        if (!std::ranges::count(commit.receipts, node, &Receipt::node)) commit.receipts.push_back({node, founders[node].incarnation});
      }
#ifdef RELEASE
      commit.layout = {DigestOf(Encode(layout)), layout};
      commit.placement = placement;
#else
      commit.layout = Pack(layout);
      commit.placement = Pack(placement);
#endif
      if (step > 0 && !changing) commit.layout->body.reset();
      driver.Send(std::move(commit));
    }
    driver.Flush();
    Check(state.buffers.rbegin()->second.complete(), "every put is taken");
    steps.push_back(driver.ms);
    if (step != 1) continue;
    most_heap = Heap() - heap;
    counted = state.metadata_bytes / 1048576.0;
    const double start = Now();
    snapshot_mib = driver.ledger.Snapshot().size() / 1048576.0;
    snapshot_ms = Now() - start;
  }
  std::sort(steps.begin() + 1, steps.end());
  std::printf("first %.1f ms, later %.1f ms, longest entry %.1f ms, log %.1f MiB | two steps: heap %.1f, counted %.1f, snapshot %.1f MiB in %.0f ms\n",
              steps[0], steps[3], driver.longest, driver.log_bytes / 1048576.0, most_heap, counted, snapshot_mib, snapshot_ms);
}
