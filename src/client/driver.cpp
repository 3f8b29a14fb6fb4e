#include "client/driver.h"

#include <unistd.h>

#include <array>
#include <cstdlib>
#include <filesystem>

#include "client/gateway/cluster_source.h"
#include "client/gateway/spare_renewals.h"
#include "client/packing_setting.h"
#include "io/threads.h"
#include "transfer/parallel_path.h"

namespace sluice::client {
namespace {

// Enough for four threads that each reach 200 nodes.
constexpr std::size_t kClientDescriptors = 1024;

constexpr Duration kInterruptPeriod = 100ms;
constexpr Duration kIdlePeriod = 250ms;
// Lingering calls leave after so long without another, and at the latest after the second time.
// The first is longer than a crowded core keeps a rank waiting.
constexpr Duration kLingerGap = 5ms;
constexpr Duration kLongestLinger = 50ms;
// A rank that is starting its put would otherwise queue for a core behind every other rank's
// sending. This leaves the thread a tenth of a core that the program wants too.
constexpr int kBackgroundNiceness = 10;

// Where the program has many busy threads on its core, that thread hardly runs, and the lease
// would lapse. The keeper then does its work for a while.
constexpr Duration kStarvedAfter = 2 * kIdlePeriod;
constexpr Duration kStarvedFor = 10s;
// A turn in which so many of the keeper's periods end has lasted for half a second or more.
constexpr int kPeriodsOfLongTurn = 3;

std::string HostName() {
  std::array<char, kMaxNameBytes + 1> name{};
  gethostname(name.data(), kMaxNameBytes);
  return name.data();
}

std::string FromAnyFolder(const std::string& path) {
  std::error_code error;
  const std::filesystem::path whole = std::filesystem::absolute(path, error);
  return error ? path : whole.native();
}

// Gives the cluster's id.
Session::Steps<std::string> Connect(Session& session, Tries& tries) {
  session.UseThreadForLongWork();
  const Status connected = co_await session.Connect(tries);
  co_return connected.map([&] { return session.cluster_id(); });
}

Error OutOfMemory() {
  try {
    return {Code::kSystem, "the client ran out of memory, and takes no more calls: connect again"};
  } catch (const std::bad_alloc&) {
    return {Code::kSystem, "out of memory"};  // Short enough not to allocate.
  }
}

}  // namespace

Result<std::shared_ptr<Driver>> Driver::Create(ClientOptions options) {
  if (const char* file = std::getenv("SLUICE_CLUSTER"); options.cluster_file.empty()) {  // NOLINT
    if (file == nullptr || *file == '\0') {
      return Fail(Code::kInvalidArgument,
                  "no cluster is named: set SLUICE_CLUSTER to the path of its cluster.json");
    }
    options.cluster_file = file;
  }
  const Result<transfer::Packing> packing = PackingFromEnvironment();
  if (!packing) return Fail(packing.error());
  io::MakeRoomForDescriptors(kClientDescriptors);
  auto loop = io::EventLoop::Create();
  if (!loop) return Fail(loop.error());
  const std::string file = options.cluster_file;
  const Timeout timeout = options.connect_timeout;
  std::shared_ptr<Driver> driver(new Driver(std::move(*loop), std::move(options)),
                                 [](Driver* dying) {
                                   if (!dying->Forked()) delete dying;
                                 });
  driver->session_->SetPacking(*packing);

  for (const auto& [thread, body] : {std::pair{&driver->keeper_, &Driver::KeepLeases},
                                     {&driver->background_, &Driver::RunInBackground}}) {
    auto started = io::Thread::Start(std::bind_front(body, driver.get()));
    if (!started) return Fail(started.error());
    *thread = std::move(*started);
  }

  Result<std::string> id = driver->Run<std::string>(timeout, Connect);
  if (!id)
    return Fail(id.error().code, "cannot use the cluster of {}: {}", file, id.error().message);
  driver->cluster_id_ = std::move(*id);
  return driver;
}

Driver::Driver(std::unique_ptr<io::EventLoop> loop, ClientOptions options)
    : cluster_file_(FromAnyFolder(options.cluster_file)),
      loop_(std::move(loop)),
      session_(std::make_unique<Session>(
          *loop_, InBackground([file = cluster_file_] { return wire::ReadClusterFile(file); }),
          HostName(),
          [](io::Loop& on, const wire::Credentials& credentials) {
            return transfer::CreateParallelPath(on, credentials,
                                                transfer::Parallelism::OfThisProcess());
          },
          options.attempt)),
      interrupted_(std::move(options.interrupted)),
      pid_(getpid()) {
  session_->TellOfObstacles(std::move(options.on_obstacle));
}

Driver::~Driver() {
  const io::Uncancellable uncancellable;
  {
    const Lock lock(mutex_);
    stopping_ = true;
  }
  background_work_.notify_one();
  keeper_work_.notify_one();
  loop_->Wake();
  background_.Join();
  keeper_.Join();
  // The handles' last words: one turn to say them, and one to send them.
  if (Turn({})) Turn({});
  const io::Shortage::Scope scope(&shortage_);
  session_.reset();
  loop_.reset();
}

bool Driver::Done(const Slot& slot) {
  session_->NoteProgramWaits();
  if (slot.done) return true;
  const Lock lock(mutex_);
  // One that asks between its calls is not yet waiting for them.
  if (lingers_ && std::exchange(polled_, true)) PostLingering();
  return slot.done || broken_;
}

bool Driver::Wait(const std::shared_ptr<Slot>& slot, const std::atomic<bool>& enough) {
  session_->NoteProgramWaits();
  if (slot->done) return true;
  const bool ended = Await(*slot, static_cast<bool>(interrupted_), enough);
  if (!ended) Cancel(slot);
  return ended;
}

void Driver::Cancel(const std::shared_ptr<Slot>& slot) {
  if (slot->done || Forked() || Done(*slot)) return;
  Post([this, slot] {
    if (const std::shared_ptr<Group> group = slot->group.lock()) group->Disband();
    End(*slot);
  });
  Await(*slot, false);
}

void Driver::NoteTold() {
  const Lock lock(mutex_);
  told_ = true;
  HandOver();
}

void Driver::Launch(Mode mode, io::Task task) {
  if (mode == Mode::kBlocking) return Post(std::move(task));
  if (mode == Mode::kLingering) return Linger(std::move(task));
  bool starved = false;
  {
    const Lock lock(mutex_);
    ++background_calls_;
    starved = starved_;
  }
  Post(std::move(task));
  (starved ? keeper_work_ : background_work_).notify_one();
}

void Driver::Linger(io::Task task) {
  const io::Uncancellable uncancellable;
  const Lock lock(mutex_);
  lingering_.push_back(std::move(task));
  last_group_ = nullptr;
  NoteLingering();
}

void Driver::NoteLingering() {
  ++lingering_calls_;
  polled_ = false;
  last_lingered_at_ = loop_->Now();
  if (lingers_.exchange(true)) return;
  first_lingered_at_ = last_lingered_at_;
  if (starved_) return PostLingering();
  background_work_.notify_one();
  if (driving_) loop_->Wake();
}

void Driver::PostLingering() {
  if (lingering_.empty()) return;
  const io::Uncancellable uncancellable;
  const io::Shortage::Scope scope(&shortage_);
  background_calls_ += std::exchange(lingering_calls_, 0);
  last_group_ = nullptr;
  if (!shortage_.struck()) {
    io::Survive([&] {
      loop_->Post([tasks = std::move(lingering_)]() mutable {
        for (io::Task& task : tasks) {
          if (!io::Shortage::HasStruckThisThread()) std::exchange(task, nullptr)();
        }
      });
    });
  }
  if (shortage_.struck()) loop_->Wake();
  lingering_.clear();
  lingers_ = false;
  if (blocked_callers_ == 0) HandOver();
}

Duration Driver::PostLingeringIfDue() {
  if (!lingers_) return kIdlePeriod;
  const Duration left =
      std::min(last_lingered_at_ + kLingerGap, first_lingered_at_ + kLongestLinger) - loop_->Now();
  if (left > 0s) return left;
  PostLingering();
  return kIdlePeriod;
}

void Driver::End(Slot& slot) {
  if (std::exchange(slot.ended, true)) return;
  slot.unlink();
  slot.operation.reset();
  const Lock lock(mutex_);
  slot.done = true;
  if (slot.mode != Mode::kBlocking) --background_calls_;
  progress_.notify_all();
}

bool Driver::Await(Slot& slot, bool interruptible, const std::atomic<bool>& enough) {
  const io::Uncancellable uncancellable;
  const Duration limit = interruptible ? kInterruptPeriod : 1h;
  Instant poll_at = loop_->Now() + limit;
  Lock lock(mutex_);
  bool interrupted = false;
  ++blocked_callers_;
  PostLingering();
  while (!slot.done && !enough && !interrupted) {
    session_->NoteProgramWaits();
    if (broken_) {
      slot.Spoil(OutOfMemory());
      slot.done = true;
    } else if (driving_) {
      progress_.wait_for(lock, limit);
    } else {
      Drive(lock, limit);
    }
    if (!interruptible || slot.done || enough || loop_->Now() < poll_at) continue;
    poll_at = loop_->Now() + limit;
    lock.unlock();
    interrupted = interrupted_();
    lock.lock();
  }
  --blocked_callers_;
  HandOver();
  return !interrupted;
}

void Driver::Drive(Lock& lock, Duration limit) {
  driving_ = true;
  told_ = false;
  voice_.NoteTurn();
  lock.unlock();
  const bool sound = Turn(limit);
  const bool awaiting_pong = session_->AwaitingPong();
  lock.lock();
  driving_ = false;
  broken_ = !sound;
  awaiting_pong_ = awaiting_pong;
  turned_at_ = loop_->Now();
  periods_in_turn_ = 0;
  way_to_voters_ = session_->way_to_voters();
  const HostVoice::ForKeeper voice = session_->voice_for_keeper();
  if (std::exchange(voice_, voice) != voice) keeper_work_.notify_one();  // To name itself there.
  progress_.notify_all();
}

bool Driver::Turn(Duration limit) {
  const io::Shortage::Scope scope(&shortage_);
  if (!shortage_.struck()) io::Survive([&] { loop_->RunOnce(limit); });
  if (!shortage_.struck()) return true;
  while (!running_.empty()) {
    Slot& slot = running_.front();
    running_.pop_front();
    std::exchange(slot.operation, nullptr);  // It may be the slot's last owner.
  }
  return false;
}

void Driver::HandOver() {
  if (background_calls_ > 0 && !starved_) return background_work_.notify_one();
  if (background_calls_ > 0 || told_) keeper_work_.notify_one();
}

void Driver::RunInBackground() {
  io::MakeThreadNicer(kBackgroundNiceness);
  Lock lock(mutex_);
  while (!stopping_ && !broken_) {
    const Duration limit = PostLingeringIfDue();
    if (background_calls_ > 0 && !starved_ && !driving_ && blocked_callers_ == 0) {
      Drive(lock, limit);
      if (background_calls_ == 0 || starved_) HandOver();
    } else if (lingers_) {
      background_work_.wait_for(lock, limit);
    } else {
      background_work_.wait(lock);
    }
  }
}

void Driver::KeepLeases() {
  Lock lock(mutex_);
  while (!stopping_ && !broken_) {
    voice_.NoteKeeper();
    const bool work = background_calls_ > 0 ? starved_ : told_ || awaiting_pong_;
    if (work && !driving_ && blocked_callers_ == 0) {
      Drive(lock, kIdlePeriod);
      HandOver();
    } else if (keeper_work_.wait_for(lock, kIdlePeriod) == std::cv_status::timeout) {
      PostLingeringIfDue();
      const Instant now = loop_->Now();
      const bool unattended = background_calls_ > 0 && blocked_callers_ == 0;
      if (unattended && now - turned_at_ > kStarvedAfter) starved_until_ = now + kStarvedFor;
      starved_ = now < starved_until_;
      if (!driving_ && (!unattended || starved_)) Drive(lock, {});
      if (driving_) NotePeriodInTurn(lock, now);
      HandOver();
    }
  }
}

// The neighbours have a period in which to speak for it.
void Driver::NotePeriodInTurn(Lock& lock, Instant now) {
  if (++periods_in_turn_ < kPeriodsOfLongTurn - 1 || voice_.LeaveWord(now)) return;
  if (periods_in_turn_ >= kPeriodsOfLongTurn) RenewUntilTurnEnds(lock);
}

void Driver::RenewUntilTurnEnds(Lock& lock) {
  const std::shared_ptr<const WayToVoters> way = way_to_voters_;
  if (!way) return;
  const HostVoice::ForKeeper voice = voice_;
  const auto same_turn = [this] {
    const Lock again(mutex_);
    return periods_in_turn_ > 0;
  };
  lock.unlock();
  RenewWhile(same_turn, session_->id(), *way, voice);
  lock.lock();
}

bool Driver::Forked() const { return getpid() != pid_; }

}  // namespace sluice::client
