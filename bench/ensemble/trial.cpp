#include "ensemble/trial.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <map>
#include <optional>
#include <thread>

#include "ensemble/jobs.h"
#include "harness/fork.h"
#include "harness/mapping.h"
#include "io/descriptor.h"
#include "sluice/client.h"
#include "wire/settings_file.h"

namespace sluice::ensemble {
namespace {

// For every member to see that the clock has started.
constexpr Nanos kLeadTime = 100 * kNanosPerMs;

Status EnterHost(const std::vector<std::string>& hosts, std::uint32_t place) {
  if (hosts.empty()) return {};
  const std::string& path = hosts[place % hosts.size()];
  const io::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file && setns(file.get(), CLONE_NEWNET) == 0) return {};
  return Fail(wire::FileError("enter the network of", path, errno));
}

class Trial {
 public:
  Trial(const Plan& plan, Score& score) : plan_(plan), score_(score) {}
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() { KillAll(); }

  Result<bench::Report> Run() {
    Result<bench::Report> report = WarmUp().and_then([this] { return Measure(); });
    KillAll();
    const Status discarded = Start({}, 0, [this] { return DiscardSteps(); }).and_then([this] {
      return SuperviseUntil([this] { return running_.empty(); });
    });
    if (report && !discarded) return Fail(discarded.error());
    return report;
  }

 private:
  Status WarmUp() {
    Status done;
    for (std::uint32_t member = 0; done && member < plan_.members; ++member) {
      done = StartMember(member, 0);
    }
    for (Rank rank = 0; done && rank < plan_.readers; ++rank) {
      done = Start(plan_.reader_hosts, rank, [&] { return RunReader(plan_, score_, rank); });
    }
    if (done) done = SuperviseUntil([this] { return score_.warm_readers == plan_.readers; });
    for (std::uint32_t part = 0; done && part < plan_.neighbour_processes; ++part) {
      done = Start(plan_.neighbour_hosts, part, [&] { return RunNeighbour(plan_, score_, part); });
    }
    if (!done || plan_.neighbour_processes == 0) return done;
    return SuperviseUntil([this] { return score_.memory_is_full.load(); });
  }

  Result<bench::Report> Measure() {
    const std::uint64_t backlog_bytes = score_.neighbour_bytes;
    score_.began_at = bench::LocalNow() + kLeadTime;
    const Status done =
        SuperviseUntil([this] { return running_.size() == plan_.neighbour_processes; });
    if (!done) return Fail(done.error());
    const Nanos took = bench::LocalNow() - score_.began_at + kLeadTime;
    if (score_.verified_bytes != plan_.rank_bytes * plan_.ranks * plan_.members * (plan_.steps + 1))
      return Fail(Code::kSystem, "the readers have not checked every byte");

    std::vector<Nanos> stalls;
    std::vector<Nanos> comebacks;
    for (std::uint32_t member = 0; member < plan_.members; ++member) {
      for (const Score::Put& put : std::span(score_.puts.at(member)).subspan(1, plan_.steps)) {
        stalls.push_back(put.stall);
        if (put.died_at != 0) comebacks.push_back(put.ended_at - put.died_at);
      }
    }
    return bench::Report{
        {"stall_ms", bench::Percentiles(stalls)},
        {"deaths", comebacks.size()},
        {"comeback_ms", bench::Percentiles(comebacks)},
        {"verified_bytes", score_.verified_bytes.load()},
        {"neighbour_backlog_bytes", backlog_bytes},
        {"neighbour_mb_per_s", (score_.neighbour_bytes - backlog_bytes) * 1000 / took}};
  }

  [[nodiscard]] Status DiscardSteps() const {
    const Result<Client> client = Client::Connect();
    const Result<ClusterStatus> status =
        client.and_then([](const Client& one) { return one.GetStatus(); });
    if (!status) return Fail(status.error());
    for (const BufferStatus& step : status->buffers) {
      if (!step.stream.starts_with(plan_.prefix)) continue;
      Status aborted = client->Abort(step.stream, step.step);
      if (!aborted && aborted.error().code != Code::kAlreadyFreed) return aborted;
    }
    return client->CloseStream(plan_.NeighbourStream());
  }

  Status Start(const std::vector<std::string>& hosts, std::uint32_t place,
               const std::function<Status()>& job, std::optional<std::uint32_t> member = {}) {
    const Result<pid_t> child = bench::Fork([&] {
      const Status done = EnterHost(hosts, place).and_then(job);
      if (done) return;
      fmt::print(stderr, "{}\n", done.error().message);
      _exit(1);
    });
    if (!child) return Fail(child.error());
    running_.emplace(*child, member);
    return {};
  }

  Status StartMember(std::uint32_t member, Step first) {
    const auto job = [&] { return RunMember(plan_, score_, member, first); };
    return Start(plan_.member_hosts, member, job, member);
  }

  [[nodiscard]] std::optional<Step> StepOfDeath(std::uint32_t member) const {
    for (Step step = 1; step <= plan_.steps; ++step) {
      const Score::Put& put = score_.puts.at(member).at(step);
      if (put.died_at != 0 && put.ended_at == 0) return step;
    }
    return {};
  }

  // Meanwhile it starts the members again that die as planned.
  Status SuperviseUntil(const std::function<bool()>& reached) {
    while (!reached()) {
      int status = 0;
      const auto ended = running_.extract(waitpid(-1, &status, WNOHANG));
      if (!ended) std::this_thread::sleep_for(5ms);
      if (!ended || status == 0) continue;
      const std::optional<std::uint32_t> member = ended.mapped();
      const bool killed = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
      const std::optional<Step> step = member && killed ? StepOfDeath(*member) : std::nullopt;
      if (!member || !step) return Fail(Code::kSystem, "a process of the trial has failed");
      if (Status started = StartMember(*member, *step); !started) return started;
    }
    return {};
  }

  void KillAll() {
    for (const auto& [pid, member] : running_) kill(pid, SIGKILL);
    for (const auto& [pid, member] : running_) TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
    running_.clear();
  }

  const Plan& plan_;
  Score& score_;
  std::map<pid_t, std::optional<std::uint32_t>> running_;  // With the number of a member.
};

}  // namespace

Result<bench::Report> RunTrial(const Plan& plan) {
  const Result<bench::Mapping> memory = bench::MapMemory(sizeof(Score), MAP_SHARED);
  if (!memory) return Fail(memory.error());
  return Trial(plan, *new (memory->get()) Score).Run();
}

}  // namespace sluice::ensemble
