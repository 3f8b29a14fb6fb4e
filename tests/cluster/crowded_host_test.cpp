// Ranks that get little of a processor, or none for a while.
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <thread>

#include "cluster/harness/flow_test.h"
#include "launch/process.h"

namespace sluice::test {
namespace {

using CrowdedHost = FlowTest;

// Its standard streams aside, which it may have inherited.
bool HasConnected(pid_t process) {
  for (const auto& file :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process))) {
    std::error_code closed;
    if (std::stoi(file.path().filename()) > STDERR_FILENO && file.is_socket(closed)) return true;
  }
  return false;
}

// Binds the calling thread, and so the threads that it starts, to the core that it is on.
void StayOnThisCore() {
  cpu_set_t one{};
  CPU_SET(::sched_getcpu(), &one);
  ASSERT_EQ(::sched_setaffinity(0, sizeof one, &one), 0);
}

TEST_F(CrowdedHost, ARankAmongBusyThreadsKeepsItsLeaseAndItsPutsMove) {
  Start();
  const FlowSpec spec{.bytes = 4 * kMiB, .fill_timeout = 2s};
  Flow analysis = NewFlow(spec);
  std::jthread([&] {
    StayOnThisCore();
    Flow model = NewFlow(spec);
    Must(model.Put(0, 0));
    Must(analysis.reader().Release(0, kPatience));
    std::vector<std::jthread> busy;
    while (busy.size() < 32) {
      busy.emplace_back([](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
        }
      });
    }
    // A lapse would end this wait with kProducerLost.
    EXPECT_TRUE(FailsWith(analysis.reader().Next(10s), Code::kNotYet));

    const Slice slice = Slice::Produced(spec, 1, 0);
    Declaration declaration = spec.declaration();
    declaration.fill_timeout = kPatience;
    Pending<void> put = model.writer().StartPut(1, declaration, slice.Sources(), {true, kPatience});
    EXPECT_TRUE(Ok(analysis.reader().Next(kPatience)));
    EXPECT_TRUE(Ok(put.Wait()));
    for (std::jthread& thread : busy) thread.request_stop();
  }).join();
}

TEST_F(CrowdedHost, AJobThatIsSuspendedPastItsTimeoutsCarriesOn) {
  Start();
  const auto run = [&](const std::string& line, std::string_view input = "") {
    return std::make_unique<Process>(
        std::vector<std::string>{"/bin/sh", "-c", "exec \"$0\" --cluster \"$1\" " + line,
                                 SluiceProgram(), cluster().cluster_file()},
        input);
  };
  ASSERT_TRUE(Succeeded(
      run("declare s 0 --bytes 2 --participants 1 --consumers 1 --fill-timeout 1h")->Wait()));
  const auto get = run("get s 0 --consumer 0 --wait 6s -o -");
  const auto put = run("put s 1 --participant 0 --offset 0 --wait 6s /dev/null");
  // The put connects, and then waits for its step to be declared.
  ASSERT_TRUE(Eventually([&] { return HasConnected(get->pid()) && HasConnected(put->pid()); }));

  std::vector<pid_t> job{get->pid(), put->pid()};
  for (NodeId node = 0; node < nodes(); ++node) job.push_back(*cluster().Pid(node));
  for (const pid_t pid : job) ::kill(pid, SIGSTOP);
  std::this_thread::sleep_for(8s);  // Past both timeouts, and the time in which a node is given up.
  for (const pid_t pid : job) ::kill(pid, SIGCONT);

  EXPECT_TRUE(Succeeded(run("declare s 1 --bytes 0 --participants 1 --consumers 1")->Wait()));
  EXPECT_TRUE(Succeeded(run("put s 0 --participant 0 --offset 0 -", "ab")->Wait()));
  EXPECT_EQ(get->Wait().out, "ab");
  EXPECT_TRUE(Succeeded(put->Wait()));
}

}  // namespace
}  // namespace sluice::test
