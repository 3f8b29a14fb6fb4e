#include "transfer/lane.h"

#include "io/shortage.h"
#include "io/threads.h"

namespace sluice::transfer {

// Stands in, on the home loop, for a transfer on the lane's.
template <class T>
class Lane::Crossing final : public Transfer {
 public:
  // `start(done)` runs on the lane, and returns the transfer.
  template <class Start>
  Crossing(Lane& lane, Start start, Done<T> done) : lane_(lane), done_(std::move(done)) {
    auto report = lifetime_.Guard(
        [this](Result<T> result) { std::exchange(done_, nullptr)(std::move(result)); });
    lane.loop_->Post([this, start = std::move(start), report]() mutable {
      running_ = start([this, report](Result<T> result) {
        running_.reset();
        lane_.home_.Post(
            [report, result = std::move(result)]() mutable { report(std::move(result)); });
      });
    });
    ++lane.crossings_;
  }
  Crossing(const Crossing&) = delete;
  Crossing& operator=(const Crossing&) = delete;

  ~Crossing() override {
    --lane_.crossings_;
    if (!done_) return;
    bool stopped = false;
    io::Survive([&] {
      lane_.loop_->Post([this, &stopped] {
        running_.reset();
        lane_.Announce(stopped);
      });
    });
    if (io::Shortage::HasStruckThisThread()) lane_.loop_->Wake();
    std::unique_lock lock(lane_.mutex_);
    lane_.announced_.wait(lock, [&] { return stopped || lane_.ended_; });
  }

 private:
  Lane& lane_;
  Done<T> done_;                       // Until the result has come home.
  std::unique_ptr<Transfer> running_;  // on the lane
  io::Lifetime lifetime_;
};

Result<std::unique_ptr<Lane>> Lane::Create(io::Loop& home, wire::Credentials credentials) {
  auto loop = io::EventLoop::Create();
  if (!loop) return Fail(loop.error());
  auto lane = std::make_unique<Lane>(home, std::move(*loop), std::move(credentials));
  auto thread =
      io::Thread::Start(std::bind_front(&Lane::Run, lane.get(), io::Shortage::OfThisThread()));
  if (!thread) return Fail(thread.error());
  lane->thread_ = std::move(*thread);
  return lane;
}

Lane::Lane(io::Loop& home, std::unique_ptr<io::EventLoop> loop, wire::Credentials credentials)
    : home_(home),
      loop_(std::move(loop)),
      path_(DataPath::Create(*loop_, std::move(credentials))) {}

Lane::~Lane() {
  ending_ = true;
  loop_->Wake();
  thread_.Join();
}

void Lane::Run(io::Shortage* shortage) {
  const io::Shortage::Scope scope(shortage);
  while (!ending_ && !io::Shortage::HasStruckThisThread()) {
    io::Survive([this] { loop_->RunOnce(1h); });
  }
  Announce(ended_);
}

void Lane::Announce(bool& fact) {
  const std::scoped_lock lock(mutex_);
  fact = true;
  announced_.notify_all();
}

void Lane::SetMap(const ClusterMap& map) {
  loop_->Post([this, map] { path_->SetMap(map); });
}

void Lane::Suspect(NodeId node) {
  loop_->Post([this, node] { path_->Suspect(node); });
}

std::unique_ptr<Transfer> Lane::Put(PutJob job, Done<StoredPut> done) {
  auto start = [this, job = std::move(job)](Done<StoredPut> ended) mutable {
    return path_->Put(std::move(job), std::move(ended));
  };
  return std::make_unique<Crossing<StoredPut>>(*this, std::move(start), std::move(done));
}

std::unique_ptr<Transfer> Lane::Get(GetJob job, Done<void> done) {
  if (job.on_absent) {
    job.on_absent = [&home = home_, tell = std::move(job.on_absent)] { home.Post(tell); };
  }
  auto start = [this, job = std::move(job)](Done<void> ended) mutable {
    return path_->Get(std::move(job), std::move(ended));
  };
  return std::make_unique<Crossing<void>>(*this, std::move(start), std::move(done));
}

}  // namespace sluice::transfer
