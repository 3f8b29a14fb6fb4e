#include "node/upkeep/repairer.h"

#include "core/membership/membership.h"
#include "node/memory_shares.h"
#include "store/served.h"

namespace sluice::node {
namespace {

// With no put or get for this long, the links count as idle.
constexpr Duration kIdleAfter = 150ms;
constexpr Duration kRepairEndsAfter = 2s;
constexpr Duration kLeastPatience = 1s;
// A smaller fragment counts as this much, which bounds their number.
constexpr std::uint64_t kLeastHelpBytes = 32 * kKiB;
// So many fragments are freed in the time that an audit takes for one.
constexpr std::size_t kFreedPerHeld = 2;

// Counts a fragment that is rebuilt for another node, until the reply has been sent.
class HelpUnderWay {
 public:
  HelpUnderWay(std::shared_ptr<std::atomic<std::uint64_t>> total, std::uint64_t bytes)
      : total_(std::move(total)), bytes_(bytes) {
    *total_ += bytes_;
  }
  HelpUnderWay(const HelpUnderWay&) = delete;
  HelpUnderWay& operator=(const HelpUnderWay&) = delete;
  ~HelpUnderWay() { *total_ -= bytes_; }

  transfer::SharedBody body;

 private:
  std::shared_ptr<std::atomic<std::uint64_t>> total_;
  std::uint64_t bytes_;
};

}  // namespace

Repairer::Repairer(const Self& self, const core::Overview& state,
                   const std::vector<io::Loop*>& loops, store::Store& store)
    : self_(self), state_(state), store_(store), copies_(*loops.back(), MeansForCopies()) {
  for (io::Loop* loop : loops) {
    workers_.push_back({*loop, transfer::DataPath::Create(*loop, self.cluster.credentials)});
  }
}

// Readers wait for these, so they defer to nothing.
RebuiltCopies::Means Repairer::MeansForCopies() {
  const auto rebuild = [this](const StripedFragment& fragment, const RebuiltCopies::OnBody& done) {
    Recover(workers_.back(), {.fragment = fragment, .holder_lacks_it = true},
            [done](const Result<transfer::SharedBody>& body) { done(body.value_or(nullptr)); });
  };
  return {rebuild, std::bind_front(&store::ReadService::TryTakeScratch, &store_.served().reads),
          RebuildingBytesFor(self_.info.memory_bytes) / 2};
}

void Repairer::Follow(bool served_ranks) {
  FollowMap();
  if (served_ranks) served_ranks_at_ = self_.loop.Now();
  ranks_are_about_ = served_ranks_at_ > self_.loop.Now() - kIdleAfter;
}

void Repairer::FollowMap() {
  if (std::exchange(map_version_, state_.map_version) == state_.map_version) return;
  const auto map = std::make_shared<const ClusterMap>(core::MapOf(state_));
  for (Worker& worker : workers_) worker.loop.Post([&worker, map] { worker.path->SetMap(*map); });
}

void Repairer::Rebuild(transfer::RecoverJob job, std::function<void(Status)> done) {
  FollowMap();
  Worker& worker = NextWorker();
  worker.loop.Post([this, &worker, job = std::move(job), done = std::move(done)] {
    RebuildOn(worker, job, done);
  });
}

void Repairer::RebuildOn(Worker& worker, const transfer::RecoverJob& job,
                         const std::function<void(Status)>& done) {
  Recover(worker, Deferring(worker, job),
          [this, &worker, job, done](const Result<transfer::SharedBody>& body) {
            const bool helped = job.helper != kNoNode;
            if (!body && helped && body.error().code != Code::kCancelled) {
              return RebuildOn(worker, {job.fragment}, done);
            }
            Status kept =
                body.and_then([&](const auto& bytes) { return Keep(job.fragment, bytes); });
            if (kept && !helped) repaired_bytes_ += job.fragment.length();
            self_.loop.Post(std::bind_front(done, std::move(kept)));
          });
}

void Repairer::Help(const wire::RebuildFragment& request, const RebuiltCopies::OnBody& done) {
  if (request.selection) {
    return workers_.back().loop.Post([this, request, done]() mutable {
      copies_.Read(request.fragment, std::move(request.selection).value(), done);
    });
  }
  const StripedFragment& fragment = request.fragment;
  if (!fragment.Valid() || *helping_bytes_ >= RebuildingBytesFor(self_.info.memory_bytes)) {
    return done(nullptr);
  }
  const std::uint32_t length = fragment.length();
  const std::uint64_t bytes = std::max<std::uint64_t>(length, kLeastHelpBytes);
  const auto help = std::make_shared<HelpUnderWay>(helping_bytes_, bytes);
  const auto answer = [this, length, help, done](const Result<transfer::SharedBody>& body) {
    if (!body) return done(nullptr);
    repaired_bytes_ += length;
    help->body = *body;
    done({help, body->get()});
  };
  Worker& worker = NextWorker();
  worker.loop.Post([this, &worker, fragment, answer] {
    Recover(worker, Deferring(worker, {.fragment = fragment, .holder_lacks_it = true}), answer);
  });
}

transfer::RecoverJob Repairer::Deferring(Worker& worker, transfer::RecoverJob job) {
  job.deference = [this, &worker] { return DeferenceAt(worker.loop.Now()); };
  return job;
}

void Repairer::Recover(Worker& worker, transfer::RecoverJob job, Recovered done) {
  const auto own = worker.recoveries.insert(worker.recoveries.end(),
                                            {job.fragment.id.generation, std::move(done)});
  own->transfer = worker.path->Recover(std::move(job), [&worker, own](auto body) {
    const Recovered tell = std::move(own->done);
    worker.recoveries.erase(own);
    tell(std::move(body));
  });
}

// What a rebuild reads comes in by the link that puts use. A repair waits for no more than half of
// its time, so that a model that never pauses costs a short one little.
transfer::Deference Repairer::DeferenceAt(Instant now) {
  using enum transfer::Deference;
  if (worked_at_.exchange(now) < now - kRepairEndsAfter) began_at_ = now;
  const std::optional<Duration> owed = store_.served().precedence.Owed(now);
  if (!owed) return ranks_are_about_ ? kKeepsQueuesShort : kNone;
  const Duration patience = std::clamp<Duration>((now - std::max(began_at_.load(), now - 1h)) / 2,
                                                 kLeastPatience, store::Precedence::kMostPatience);
  return *owed < patience ? kWaits : kSharesWithPuts;
}

void Repairer::Drop(Generation generation) {
  RunAsideIfLarge(generation, [this, generation] { store_.Drop(generation); });
}

void Repairer::Trim(Generation generation, std::uint64_t resident_bytes) {
  RunAsideIfLarge(generation, [=, this] { store_.Trim(generation, resident_bytes); });
}

void Repairer::RunAsideIfLarge(Generation generation, io::Task task) {
  const bool large = store_.Count(generation) > kFreedPerHeld * self_.upkeep.fragments_a_turn;
  large ? NextWorker().loop.Post(std::move(task)) : task();
}

void Repairer::Cancel(Generation generation) {
  const auto cancel = [generation](const Recovery& recovery) {
    if (recovery.generation != generation) return false;
    recovery.done(Fail(Code::kCancelled, "the step is freed"));
    return true;
  };
  for (Worker& worker : workers_) {
    worker.loop.Post([&worker, cancel] { worker.recoveries.remove_if(cancel); });
  }
}

Status Repairer::Keep(const StripedFragment& fragment, const transfer::SharedBody& body) {
  if (store_.Insert(fragment.id, fragment.length(), *body)) return {};
  return Fail(Code::kBackpressure, "the arena is full");
}

}  // namespace sluice::node
