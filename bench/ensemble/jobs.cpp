#include "ensemble/jobs.h"

#include <algorithm>
#include <csignal>
#include <cstring>
#include <random>
#include <span>
#include <thread>

#include "sluice/client.h"

namespace sluice::ensemble {
namespace {

constexpr const char* kArray = "state";
constexpr const char* kGroup = "filter";
constexpr std::uint32_t kRanksPerNeighbourProcess = 8;
constexpr Timeout kNeighbourPatience = 50ms;

// Each step of each member is another stretch of the same noise, so it costs nothing to make.
class Noise {
 public:
  Noise(const Plan& plan, std::uint64_t step_bytes)
      : members_(plan.members), words_(step_bytes / 8 + 1 + (plan.steps + 1ULL) * plan.members) {
    std::ranges::generate(words_, std::mt19937_64(plan.members));
  }
  [[nodiscard]] const std::byte* Of(std::uint32_t member, Step step) const {
    return std::as_bytes(std::span(words_).subspan(step * members_ + member)).data();
  }

 private:
  std::uint32_t members_;
  std::vector<std::uint64_t> words_;
};

Declaration Declared(std::uint32_t ranks, std::uint64_t rank_bytes, std::uint32_t readers) {
  return {.arrays = {{.name = kArray, .shape = {ranks * rank_bytes}}},
          .participants = ranks,
          .consumers = {{kGroup, readers}}};
}

Status AwaitAll(std::vector<Pending<void>> calls) {
  for (Pending<void>& call : calls) {
    if (Status done = call.Wait(); !done) return done;
  }
  return {};
}

// Consecutive ranks of one stream.
struct Ranks {
  Rank first = 0;
  std::vector<Client> clients{};
  std::vector<Writer> writers{};

  [[nodiscard]] Status Open(const std::string& stream, std::uint32_t count,
                            std::uint32_t per_client) {
    std::vector<Pending<Writer>> opening;
    for (Rank rank = 0; rank < count; ++rank) {
      if (rank % per_client == 0) {
        Result<Client> client = Client::Connect();
        if (!client) return Fail(client.error());
        clients.push_back(*std::move(client));
      }
      opening.push_back(clients.back().StartOpenWriter(stream, first + rank, {.run = stream}));
    }
    for (Pending<Writer>& call : opening) {
      Result<Writer> writer = call.Wait();
      if (!writer) return Fail(writer.error());
      writers.push_back(*std::move(writer));
    }
    return {};
  }

  // Those of its first `count` ranks. `values` begin with the first one's.
  [[nodiscard]] std::vector<Pending<void>> StartPuts(Step step, const Declaration& declaration,
                                                     const std::byte* values,
                                                     std::size_t count) const {
    const std::uint64_t bytes = declaration.arrays.front().shape.front() / declaration.participants;
    std::vector<Pending<void>> puts;
    for (const Writer& writer : std::span(writers).first(count)) {
      const Source piece{.array = kArray,
                         .box = {{(first + puts.size()) * bytes}, {bytes}},
                         .data = values + puts.size() * bytes};
      puts.push_back(writer.StartPut(step, declaration, {&piece, 1}));
    }
    return puts;
  }
};

// A member that has died will put the step again.
Result<OpenStep> OpenThroughDeaths(const Reader& reader, Step step) {
  for (;; std::this_thread::sleep_for(10ms)) {
    Result<OpenStep> opened = reader.Open(step);
    if (opened) return opened;
    const Code code = opened.error().code;
    if (code != Code::kRewound && code != Code::kProducerLost && code != Code::kIncomplete) {
      return opened;
    }
  }
}

// Releases steps from `oldest` on until `step` has room, and leaves the next one waiting for more.
Status MakeRoom(const Plan& plan, Score& score, const Ranks& ranks, const Declaration& declaration,
                Step step, Step& oldest) {
  const Client& client = ranks.clients.front();
  const Result<Reader> reader = client.OpenReader(plan.NeighbourStream(), kGroup, 0);
  if (!reader) return Fail(reader.error());
  for (const Step next : {step, step + 1}) {
    if (Status done = client.Declare(plan.NeighbourStream(), next, declaration); !done) return done;
  }
  for (;;) {
    const Result<Declaration> room = ranks.writers.front().AwaitRoom(step, kNeighbourPatience);
    if (room) return {};
    if (!IsRetryable(room.error().code)) return Fail(room.error());
    if (room.error().code != Code::kBackpressure) continue;
    score.memory_is_full = true;
    if (oldest == step) continue;
    Status released =
        reader->Open(oldest++).and_then([](const OpenStep& open) { return open.Release(); });
    if (!released) return released;
  }
}

}  // namespace

Status RunMember(const Plan& plan, Score& score, std::uint32_t member, Step first) {
  const std::string stream = plan.StreamOf(member);
  const Noise noise(plan, plan.ranks * plan.rank_bytes);
  const Declaration declaration = Declared(plan.ranks, plan.rank_bytes, plan.readers);
  if (first > 0) {
    Status rewound =
        Client::Connect().and_then([&](const Client& one) { return one.Rewind(stream, first); });
    if (!rewound) return rewound;
  }
  Ranks ranks;
  if (Status opened = ranks.Open(stream, plan.ranks, plan.ranks_per_client); !opened) return opened;

  for (Step step = first; step <= plan.steps; ++step) {
    if (step > 0) {
      while (score.began_at == 0) std::this_thread::sleep_for(20ms);
      std::this_thread::sleep_for(
          std::chrono::nanoseconds(score.began_at + plan.DueAt(member, step) - bench::LocalNow()));
    }
    Score::Put& put = score.puts.at(member).at(step);
    const bool dies = plan.Dies(member, step) && put.died_at == 0;
    const Nanos began = bench::LocalNow();
    std::vector<Pending<void>> puts = ranks.StartPuts(step, declaration, noise.Of(member, step),
                                                      dies ? plan.ranks - 1 : plan.ranks);
    if (dies) {
      if (Status done = puts.front().Wait(); !done) return done;
      put.died_at = bench::LocalNow();
      std::ignore = std::raise(SIGKILL);
    }
    if (Status done = AwaitAll(std::move(puts)); !done) return done;
    put.ended_at = bench::LocalNow();
    put.stall = put.ended_at - began;
  }
  std::vector<Pending<void>> closing;
  closing.reserve(plan.ranks);
  for (const Writer& writer : ranks.writers) closing.push_back(writer.StartClose());
  return AwaitAll(std::move(closing));
}

Status RunReader(const Plan& plan, Score& score, Rank rank) {
  const std::uint64_t step_bytes = plan.ranks * plan.rank_bytes;
  const std::uint64_t start = step_bytes * rank / plan.readers;
  Bytes got(step_bytes * (rank + 1) / plan.readers - start);
  const Target piece{.array = kArray, .box = {{start}, {got.size()}}, .data = got.data()};
  const Noise noise(plan, step_bytes);
  const Result<Client> client = Client::Connect();
  if (!client) return Fail(client.error());
  std::vector<Reader> readers;
  for (std::uint32_t member = 0; member < plan.members; ++member) {
    Result<Reader> reader = client->OpenReader(plan.StreamOf(member), kGroup, rank);
    if (!reader) return Fail(reader.error());
    readers.push_back(*std::move(reader));
  }

  for (Step step = 0; step <= plan.steps; ++step) {
    std::vector<OpenStep> open;
    for (std::uint32_t member = 0; member < plan.members; ++member) {
      Result<OpenStep> opened = OpenThroughDeaths(readers[member], step);
      if (!opened) return Fail(opened.error());
      if (Status read = opened->Get({&piece, 1}); !read) return read;
      if (std::memcmp(got.data(), noise.Of(member, step) + start, got.size()) != 0) {
        return Fail(Code::kSystem, "step {} of member {} has wrong bytes", step, member);
      }
      score.verified_bytes += got.size();
      open.push_back(*std::move(opened));
    }
    std::vector<Pending<void>> releases;
    releases.reserve(open.size());
    for (const OpenStep& one : open) releases.push_back(one.StartRelease());
    if (Status released = AwaitAll(std::move(releases)); !released) return released;
    if (step == 0) ++score.warm_readers;
  }
  return {};
}

Status RunNeighbour(const Plan& plan, Score& score, std::uint32_t process) {
  constexpr std::uint32_t kRanks = kRanksPerNeighbourProcess;
  const std::uint32_t all_ranks = plan.neighbour_processes * kRanks;
  const Noise noise(plan, kRanks * plan.neighbour_rank_bytes);
  const Declaration declaration = Declared(all_ranks, plan.neighbour_rank_bytes, 1);
  Ranks ranks{.first = process * kRanks};
  Status done = ranks.Open(plan.NeighbourStream(), kRanks, plan.ranks_per_client);
  for (Step step = 0, oldest = 0; done; ++step) {
    if (process == 0) done = MakeRoom(plan, score, ranks, declaration, step, oldest);
    if (done) done = AwaitAll(ranks.StartPuts(step, declaration, noise.Of(0, 0), kRanks));
    score.neighbour_bytes += kRanks * plan.neighbour_rank_bytes;
  }
  return done;
}

}  // namespace sluice::ensemble
