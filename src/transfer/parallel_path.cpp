#include "transfer/parallel_path.h"

#include <algorithm>
#include <map>
#include <thread>

#include "io/shortage.h"
#include "io/threads.h"
#include "transfer/jobs/partial_put.h"
#include "transfer/lane.h"
#include "transfer/stripes/sections.h"

namespace sluice::transfer {
namespace {

constexpr std::size_t kMostThreads = 4;
// A thread that runs for more of a transfer than this is what limits it. One that runs for less
// than half of this waits for the network or for a core, and so would any other.
constexpr double kBusyShare = 0.6;

// The transfers under way for one call.
struct Sections : Transfer {
  // Notes that one has succeeded, and returns whether it was the last.
  [[nodiscard]] bool EndOne() { return ++ended == running.size(); }

  std::vector<std::unique_ptr<Transfer>> running;
  std::size_t ended = 0;
};

// One try in sections. If any of them fails, the put starts again in one piece, on the path
// that knows how to narrow its stripes and when to give up.
class DividedPut final : public Sections {
 public:
  DividedPut(DataPath& path, PutJob job, DataPath::Done<StoredPut> done)
      : path_(path), job_(std::move(job)), done_(std::move(done)) {}
  // It has nothing to keep. But its repeat then goes in one piece, which can be kept.
  ~DividedPut() override {
    if (put_ && job_.on_cut_short) io::Survive([this] { job_.on_cut_short({}); });
    Abandon();
  }

  // Until this is called, its one transfer is the whole put.
  [[nodiscard]] std::vector<PutJob> Adopt(const PutJob::Section& rest, std::size_t count) {
    put_ = rest.put;
    return Divide(job_, rest.put, rest.striping, count, rest.first);
  }

  void OnSection(Result<StoredPut> section) {
    if (!put_) return std::exchange(done_, nullptr)(std::move(section));
    if (!section || (stored_ && !Join(*stored_, *section))) {
      Abandon();
      running.push_back(path_.Put(job_, std::move(done_)));
      return;
    }
    if (!stored_) stored_ = std::move(*section);
    if (!EndOne()) return;
    put_.reset();  // The try is now the caller's to commit or abandon.
    std::exchange(done_, nullptr)(std::move(*stored_));
  }

  [[nodiscard]] const PutJob& job() const { return job_; }
  [[nodiscard]] bool in_one_piece() const { return done_ && !put_; }
  [[nodiscard]] const io::Lifetime& lifetime() const { return lifetime_; }

 private:
  void Abandon() {
    running.clear();
    if (put_ && job_.on_abandoned) job_.on_abandoned(*put_);
    put_.reset();
  }

  DataPath& path_;
  PutJob job_;
  std::optional<PutId> put_;
  DataPath::Done<StoredPut> done_;
  std::optional<StoredPut> stored_;
  io::Lifetime lifetime_;
};

class DividedGet final : public Sections {
 public:
  explicit DividedGet(DataPath::Done<void> done) : done_(std::move(done)) {}

  void OnSection(Status section) {
    if (section && !EndOne()) return;
    running.clear();
    std::exchange(done_, nullptr)(std::move(section));
  }

 private:
  DataPath::Done<void> done_;
};

// The lanes that serve threads of one priority, and how many threads their next transfers get.
struct Team {
  std::vector<std::unique_ptr<Lane>> lanes;
  std::size_t put_threads = 1;
  std::size_t get_threads = 1;
};

class ParallelPath final : public DataPath {
 public:
  ParallelPath(io::Loop& loop, const wire::Credentials& credentials, Parallelism parallelism)
      : loop_(loop),
        credentials_(credentials),
        parallelism_(std::move(parallelism)),
        own_(DataPath::Create(loop, credentials)) {}

  void SetMap(const ClusterMap& map) override {
    map_ = map;
    own_->SetMap(map);
    ForEachLane([&](Lane& lane) { lane.SetMap(map); });
  }

  void Suspect(NodeId node) override {
    own_->Suspect(node);
    ForEachLane([&](Lane& lane) { lane.Suspect(node); });
  }
  [[nodiscard]] bool Suspected(NodeId node) const override { return own_->Suspected(node); }
  std::unique_ptr<Transfer> AskWhoIsShunned(NodeId doubted, OnShunning done) override {
    return own_->AskWhoIsShunned(doubted, std::move(done));
  }

  std::unique_ptr<Transfer> Consult(ConsultJob job, Done<Bytes> done) override {
    return own_->Consult(std::move(job), std::move(done));
  }

  [[nodiscard]] Result<Striping> StripingFor(std::uint64_t bytes) const override {
    return own_->StripingFor(bytes);
  }

  std::shared_ptr<const EncodedPut> EncodeAhead(std::span<const PutJob::Part> parts) override {
    return own_->EncodeAhead(parts);
  }

  std::unique_ptr<Transfer> Put(PutJob job, Done<StoredPut> done) override {
    const std::uint64_t bytes = job.bytes();
    if (!Large(bytes) || job.resumes || job.narrow)
      return own_->Put(std::move(job), std::move(done));
    Team& team = OwnTeam();
    const std::size_t threads = Muster(team, team.put_threads, bytes);
    const Result<Striping> striping = StripingFor(bytes);
    auto whole = std::make_unique<DividedPut>(*own_, std::move(job), std::move(done));
    if (threads == 1 || !striping) {
      const Done<StoredPut> ended = std::bind_front(&DividedPut::OnSection, whole.get());
      whole->running.push_back(own_->Put(whole->job(), Watched(team.put_threads, 1, ended)));
      DivideOnceBusy(*whole, parallelism_.start_watch());
      return whole;
    }
    std::vector<PutJob> sections =
        whole->Adopt({PutId{loop_.Random()}, *striping, 0, striping->stripes()}, threads);
    return Deal<StoredPut>(
        std::move(whole), std::move(sections), team, team.put_threads,
        [](auto& path, auto&&... arguments) { return path.Put(std::move(arguments)...); });
  }

  std::unique_ptr<Transfer> Get(GetJob job, Done<void> done) override {
    const std::uint64_t bytes = job.bytes();
    const bool summarizes = !job.parts.empty() && job.parts.front().total != nullptr;
    if (!Large(bytes) || job.on_flash || summarizes)
      return own_->Get(std::move(job), std::move(done));
    Team& team = OwnTeam();
    const std::size_t threads = Muster(team, team.get_threads, bytes);
    if (threads == 1) {
      return own_->Get(std::move(job), Watched(team.get_threads, 1, std::move(done)));
    }
    return Deal<void>(
        std::make_unique<DividedGet>(std::move(done)), Divide(job, threads), team, team.get_threads,
        [](auto& path, auto&&... arguments) { return path.Get(std::move(arguments)...); });
  }

  std::unique_ptr<Transfer> DigestOnly(PutJob job, Done<Digest> done) override {
    return own_->DigestOnly(std::move(job), std::move(done));
  }

  std::unique_ptr<Transfer> Recover(RecoverJob job, Done<SharedBody> done) override {
    return own_->Recover(std::move(job), std::move(done));
  }

 private:
  [[nodiscard]] bool Large(std::uint64_t bytes) const {
    return bytes >= 2 * parallelism_.least_section_bytes;
  }

  // Lanes inherit their priority, and a caller must not wait for those of the background thread.
  Team& OwnTeam() { return teams_[io::ThreadNiceness()]; }

  template <class Visit>
  void ForEachLane(Visit visit) {
    for (const auto& [niceness, team] : teams_) {
      for (const auto& lane : team.lanes) visit(*lane);
    }
  }

  // Starts the lanes that are lacking, and returns how many threads the transfer has.
  std::size_t Muster(Team& team, std::size_t wanted, std::uint64_t bytes) {
    wanted = std::min(wanted, bytes / parallelism_.least_section_bytes);
    auto& lanes = team.lanes;
    while (lanes.size() + 1 < wanted) {
      if (!MakeRoomForLane(team)) return lanes.size() + 1;
      auto lane = Lane::Create(loop_, credentials_);
      if (!lane) return lanes.size() + 1;
      lanes.emplace_back(std::move(*lane))->SetMap(map_);
    }
    return wanted;
  }

  // The limit on threads is for all teams together, so another's idle lane may have to end.
  bool MakeRoomForLane(const Team& own) {
    std::size_t threads = 1;
    ForEachLane([&](Lane& /*lane*/) { ++threads; });
    if (threads < parallelism_.most_threads) return true;
    for (auto& [niceness, team] : teams_) {
      const auto idle = std::ranges::find_if(team.lanes, &Lane::idle);
      if (&team == &own || idle == team.lanes.end()) continue;
      team.lanes.erase(idle);
      return true;
    }
    return false;
  }

  // Sets `next_threads` by how busy this thread has been when `done` is called.
  template <class T>
  Done<T> Watched(std::size_t& next_threads, std::size_t threads, Done<T> done) {
    return [this, &next_threads, threads, watch = parallelism_.start_watch(),
            done = std::move(done)](Result<T> result) {
      if (const std::optional<double> busy = watch(); busy && *busy > kBusyShare) {
        next_threads = std::min(2 * threads, parallelism_.most_threads);
      } else if (busy && *busy < kBusyShare / 2) {
        next_threads = DivideUp(threads, 2);
      }
      done(std::move(result));
    };
  }

  // The watch runs from the put's start, so a rank that has waited long for its turn takes no more.
  void DivideOnceBusy(DividedPut& whole, Parallelism::Watch watch) {
    if (parallelism_.most_threads == 1) return;
    const auto look = [this, &whole, watch = std::move(watch)] {
      if (whole.in_one_piece() && watch() > kBusyShare) DivideRest(whole);
      if (whole.in_one_piece()) DivideOnceBusy(whole, watch);
    };
    loop_.After(parallelism_.watch_period, whole.lifetime().Guard(look));
  }

  void DivideRest(DividedPut& whole) {
    Team& team = OwnTeam();
    const std::size_t threads = Muster(team, parallelism_.most_threads, whole.job().bytes());
    if (threads == 1) return;
    const auto rest = dynamic_cast<DivisiblePut&>(*whole.running.front()).HandOver(threads);
    if (!rest) return;
    const Done<StoredPut> done = std::bind_front(&DividedPut::OnSection, &whole);
    for (std::size_t lane = 0; PutJob & section : whole.Adopt(*rest, threads - 1)) {
      whole.running.push_back(team.lanes[lane++]->Put(std::move(section), done));
    }
  }

  // The first section stays on this thread.
  template <class T, class Divided, class Job, class Start>
  std::unique_ptr<Transfer> Deal(std::unique_ptr<Divided> whole, std::vector<Job> sections,
                                 Team& team, std::size_t& next_threads, Start start) {
    const Done<T> done = std::bind_front(&Divided::OnSection, whole.get());
    for (std::size_t i = 1; i < sections.size(); ++i) {
      whole->running.push_back(start(*team.lanes[i - 1], sections[i], done));
    }
    whole->running.push_back(
        start(*own_, sections.front(), Watched(next_threads, sections.size(), done)));
    return whole;
  }

  io::Loop& loop_;
  wire::Credentials credentials_;
  Parallelism parallelism_;
  ClusterMap map_;
  std::unique_ptr<DataPath> own_;
  std::map<int, Team> teams_;  // By niceness.
};

Parallelism::Watch WatchThisThread() {
  return [thread = std::this_thread::get_id(), began = std::chrono::steady_clock::now(),
          ran = io::ThreadCpuTime()]() -> std::optional<double> {
    if (thread != std::this_thread::get_id()) return std::nullopt;
    return std::chrono::duration<double>(io::ThreadCpuTime() - ran) /
           (std::chrono::steady_clock::now() - began);
  };
}

}  // namespace

Parallelism Parallelism::OfThisProcess() {
  return {.most_threads = std::min(io::UsableCores(), kMostThreads),
          .start_watch = WatchThisThread};
}

std::unique_ptr<DataPath> CreateParallelPath(io::Loop& loop, const wire::Credentials& credentials,
                                             Parallelism parallelism) {
  return std::make_unique<ParallelPath>(loop, credentials, std::move(parallelism));
}

}  // namespace sluice::transfer
