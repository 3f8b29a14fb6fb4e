// Is a rank reported missing when its core is shared with busy threads? See ../site-limits.md.
//   c++ -std=c++20 -O1 starved_rank.cpp $(pkg-config --cflags --libs sluice) -o starved_rank
//   starved_rank CORE BUSY_THREADS own|other MIB BOXES STRIDE FILL_TIMEOUT_S SECONDS RANK_NICE
// The rank makes non-blocking puts of MIB in BOXES pieces, and does not wait in them. With 0 MiB it
// is idle. A consumer on other cores prints the first error that is not `not_yet`.
#include <sched.h>
#include <signal.h>
#include <sluice/client.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <thread>

using namespace sluice;
using namespace std::chrono_literals;

int main(int, char** word) {
  const int core = atoi(word[1]), threads = atoi(word[2]);
  const bool own = word[3] == std::string("own");
  const std::uint64_t floats = atoi(word[4]) * 262144ULL, boxes = atoi(word[5]), stride = atoi(word[6]);
  const std::chrono::seconds fill(atoi(word[7])), limit(atoi(word[8]));
  const std::string stream = "s" + std::to_string(getpid());
  const auto pin = [&] {
    cpu_set_t one{};
    CPU_SET(core, &one);
    sched_setaffinity(0, sizeof one, &one);
  };
  std::atomic<bool> go = false;
  const auto spin = [&] {
    for (int i = 0; i < threads; ++i) std::thread([] { for (volatile int x = 0;; x = 1); }).detach();
  };
  int gate[2];
  (void)!pipe(gate);
  const pid_t other = fork();
  if (other == 0) {
    char byte;
    pin();
    close(gate[1]);
    if (read(gate[0], &byte, 1) == 1) spin();
    (void)!read(gate[0], &byte, 1);
    _exit(0);
  }
  const Client watcher = Client::Connect().value();
  std::thread([&] {
    pin();
    (void)!nice(atoi(word[9]));
    const Writer writer = Client::Connect().value().OpenWriter(stream, 0).value();
    const std::vector<float> data(floats * stride + 1, 1);
    Declaration layout{.arrays = {{.name = "a", .dtype = DType::kFloat32, .shape = {floats}}},
                       .consumers = {{"c", 1}}, .fill_timeout = fill};
    std::vector<Source> pieces;
    const std::uint64_t each = floats / boxes;
    for (std::uint64_t i = 0; i < boxes; ++i) {
      pieces.push_back({"a", {{i * each}, {each}}, DType::kFloat32, &data[i * each * stride],
                        {static_cast<std::int64_t>(4 * stride)}});
    }
    (void)writer.Put(0, layout, pieces);
    own ? spin() : void(!write(gate[1], "x", 1));
    go = true;
    for (Step step = 1; floats > 0; ++step) {
      Pending<void> put = writer.StartPut(step, layout, pieces, {true, 300s});
      while (!put.Done()) std::this_thread::sleep_for(100ms);
      if (const Status done = put.Wait(); !done) printf("put: %s\n", done.error().message.c_str());
    }
    pause();
  }).detach();
  while (!go) std::this_thread::sleep_for(10ms);
  const Reader reader = watcher.OpenReader(stream, "c", 0).value();
  const auto start = std::chrono::steady_clock::now();
  int steps = -1;
  std::string verdict = "never missing";
  while (std::chrono::steady_clock::now() < start + limit) {
    const auto step = reader.Next(1s);
    if (step) steps += step->Release() ? 1 : 0;
    if (step || step.error().code == Code::kNotYet) continue;
    verdict = step.error().message;
    break;
  }
  printf("%d steps in %.1f s: %s\n", steps,
         std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count(), verdict.c_str());
  fflush(stdout);
  (void)watcher.Rewind(stream, 0);
  kill(other, SIGKILL);
  _exit(0);
}
