// Steps whose cut changes, against steps whose cut is fixed, on a running cluster. Values are verified.
//   particles RANKS BOXES PARTICLES_A_BOX
// Each rank has BOXES runs of particles in 4 arrays. In a changing step every run has another length.
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <random>

#include "sluice/client.h"

using namespace sluice;

template <class T>
T Must(Result<T> result) {
  if (!result) std::puts(result.error().message.c_str()), std::exit(1);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

int main(int, char** words) {
  const std::size_t ranks = atoi(words[1]), boxes = atoi(words[2]), each = atoi(words[3]);
  std::vector<Client> clients;
  for (int client = 0; client < 2; ++client) clients.push_back(Must(Client::Connect({})));
  std::vector<std::uint64_t> values(2 * ranks * boxes * each), got(4 * values.size());
  std::iota(values.begin(), values.end(), 0);
  std::mt19937_64 random(std::random_device{}());
  for (const bool changing : {false, true, false, true, false, true}) {
    const std::string stream = std::to_string(random());
    std::vector<Pending<Writer>> opening;
    for (Rank rank = 0; rank < ranks; ++rank) opening.push_back(clients[rank % 2].StartOpenWriter(stream, rank));
    std::vector<Writer> writers;
    for (auto& open : opening) writers.push_back(Must(open.Wait()));
    const Reader reader = Must(clients[0].OpenReader(stream, "analysis", 0));
    std::vector<double> times;
    for (Step step = 0; step < 7; ++step) {
      std::mt19937_64 lengths(changing ? step : 0);
      std::vector<std::vector<Source>> pieces(ranks);
      std::vector<Box> runs;
      std::uint64_t total = 0;
      for (std::size_t run = 0; run < ranks * boxes; ++run) {
        runs.push_back({{total}, {each / 2 + lengths() % each}});
        total += runs.back().count[0];
      }
      Declaration declaration{.participants = Rank(ranks), .consumers = {{"analysis", 1}}};
      std::vector<Target> targets;
      for (const char* name : {"x", "y", "z", "id"}) {
        declaration.arrays.push_back({name, DType::kUint64, {total}});
        for (std::size_t run = 0; run < runs.size(); ++run) {
          pieces[run % ranks].push_back({name, runs[run], DType::kUint64, &values[runs[run].start[0]]});
        }
        targets.push_back({name, {{0}, {total}}, DType::kUint64, &got[targets.size() * total]});
      }
      std::fill(got.begin(), got.end(), 0);
      const auto start = std::chrono::steady_clock::now();
      std::vector<Pending<void>> puts;
      for (Rank rank = 0; rank < ranks; ++rank) puts.push_back(writers[rank].StartPut(step, declaration, pieces[rank]));
      for (auto& put : puts) Must(put.Wait());
      const OpenStep open = Must(reader.Open(step));
      Must(open.Get(targets));
      Must(open.Release());
      if (step >= 2) times.push_back(std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count());
      for (std::uint64_t at = 0; at < 4 * total; ++at) {
        if (got[at] != at % total) return std::puts("wrong value");
      }
    }
    std::sort(times.begin(), times.end());
    std::printf("%s %.1f  ", changing ? "changing" : "fixed", times[2]);
    std::vector<Pending<void>> closing;
    for (auto& writer : writers) closing.push_back(writer.StartClose());
    for (auto& close : closing) Must(close.Wait());
  }
  std::puts("ms");
}
