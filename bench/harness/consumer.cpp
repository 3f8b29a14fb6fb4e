// A crew of consumers: compute, open, get, release and verify.
#include "harness/job.h"
#include "harness/rank_memory.h"
#include "io/timeline.h"

namespace sluice::bench {
namespace {

struct Expectation {
  std::size_t array = 0;
  View view;
  bool hole = false;
};

struct Member {
  Rank rank = 0;
  Reader reader;
  RankMemory memory;
  std::vector<Expectation> expectations;  // They cover the memory.
  std::vector<Target> pieces;
};

struct Reading {
  const Member* member = nullptr;
  OpenStep step;
};

class Consumer {
 public:
  Consumer(const Job& job, const Life& life)
      : job_(job),
        workload_(job.workload),
        board_(job.board),
        life_(life),
        group_(job.workload.groups[*life.crew.group]) {}

  Status Run() {
    const Result<Client> client = Connect(job_);
    if (!client) return Blame(job_, life_.crew, life_.crew.ranks.front(), client.error());
    for (const Rank rank : life_.crew.ranks) {
      if (Status added = AddRank(*client, rank); !added) {
        return Blame(job_, life_.crew, rank, added.error());
      }
    }
    if (!life_.resumes_at) board_.Ready(members_.size());
    if (!board_.AwaitLevel(kReady, 1)) return RunStopped();
    for (Step step = life_.resumes_at.value_or(0); step < workload_.steps; ++step) {
      if (Status done = RunStep(step); !done) return done;
      board_.Record(step, {.ended = board_.Now()});
      board_.Finish(Side::kConsumers, step, members_.size());
    }
    // A process that exits takes CPU from those still being timed.
    return board_.AwaitLevel(kConsumed, workload_.steps) ? Status() : RunStopped();
  }

 private:
  Status AddRank(const Client& client, Rank rank) {
    std::vector<Tile> tiles;
    for (const std::size_t array : group_.arrays) {
      if (std::optional<Box> box = job_.decomposition.Read(group_, rank, array)) {
        tiles.push_back({.array = array, .view = {.box = *std::move(box)}});
      }
    }
    Result<RankMemory> memory = RankMemory::Allocate(workload_, std::move(tiles), {});
    if (!memory) return Fail(memory.error());
    Result<Reader> reader = client.OpenReader(job_.stream, group_.name, rank);
    if (!reader) return Fail(reader.error());
    std::vector<Expectation> expectations;
    for (const auto& [array, view] : memory->tiles()) {
      for (const Patch& patch : job_.decomposition.Patches(array, view.box)) {
        expectations.push_back({array, view.Part(patch.box), patch.hole});
      }
    }
    members_.push_back({rank, *std::move(reader), *std::move(memory), std::move(expectations)});
    return {};
  }

  Status RunStep(Step step) {
    if (!board_.Sleep(group_.compute) || !AwaitHolds(step)) return RunStopped();
    if (DiesAt(step, Moment::kStart)) Die();
    Aim({.step = step});
    io::Span opening("open", step);
    const Result<std::vector<Reading>> readings = Open(step);
    opening.End();
    if (!readings) return Fail(readings.error());
    if (DiesAt(step, Moment::kGet)) DieInGet(*readings);
    for (std::size_t index = 0; index < Batches(workload_); ++index) {
      if (Status read = Read({step, index}, *readings); !read) return read;
    }
    return {};
  }

  // Points the members' pieces at the batch's arrays.
  void Aim(Batch batch) {
    if (aimed_at_ && HaveSameArrays(workload_, *aimed_at_, batch)) return;
    aimed_at_ = batch;
    for (Member& member : members_) {
      member.pieces = PiecesOf<Target>(batch, workload_, member.memory);
    }
  }

  Status Read(Batch batch, const std::vector<Reading>& readings) {
    Aim(batch);
    io::Span getting("get", batch.step);
    if (Status got = Get(readings); !got) {
      return Fail(got.error().code, "step {}: {}", batch.step, got.error().message);
    }
    getting.End();
    if (batch.IsLast(workload_)) {
      const io::Span releasing("release", batch.step);
      if (Status released = Release(readings); !released) return released;
      board_.Record(batch.step, {.released = board_.Now()});
    }
    for (const Reading& reading : readings) {
      if (Status right = Verify(batch, *reading.member); !right) {
        return Blame(job_, life_.crew, reading.member->rank, right.error());
      }
    }
    return {};
  }

  // A refused put also ends a hold, since the producers can get no further.
  [[nodiscard]] bool AwaitHolds(Step step) const {
    const auto events = std::ranges::equal_range(workload_.events, step, {}, &Event::step);
    return std::ranges::all_of(events, [&](const Event& event) {
      if (event.action != Action::kHoldConsumers || event.group != *life_.crew.group) return true;
      const Step until = std::min<Step>(step + event.held_steps + 1, workload_.steps);
      const std::uint32_t refusals = board_.Get(kRefusals);
      return board_.Await(kProduced, [&] {
        return board_.Get(kProduced) >= until || board_.Get(kRefusals) != refusals;
      });
    });
  }

  [[nodiscard]] bool DiesAt(Step step, Moment moment) const {
    return !life_.events.empty() && life_.events.front().step == step &&
           life_.events.front().during == moment;
  }

  [[noreturn]] void DieInGet(const std::vector<Reading>& readings) const {
    if (readings.empty()) Die();
    [[maybe_unused]] const Pending<void> get =
        readings.front().step.StartGet(readings.front().member->pieces);
    std::ignore = board_.Sleep(std::chrono::nanoseconds(last_get_ / 2));
    Die();
  }

  // Leaves out the ranks that find the step incomplete, which give it up.
  Result<std::vector<Reading>> Open(Step step) const {
    const bool waiting = board_.Get(kProduced) <= step;
    auto opened = CallForEach(
        job_, members_.size(), [&](std::size_t i) { return members_[i].reader.StartOpen(step); },
        [&](std::size_t i) { return members_[i].reader.Open(step); });
    const Nanos now = board_.Now();
    std::vector<Reading> readings;
    for (std::size_t i = 0; i < members_.size(); ++i) {
      if (opened[i]) {
        readings.push_back({&members_[i], *std::move(opened[i])});
      } else if (Status given_up = GiveUp(step, members_[i], opened[i].error()); !given_up) {
        return Blame(job_, life_.crew, members_[i].rank, given_up.error());
      }
    }
    if (!readings.empty()) board_.Record(step, {.known = waiting ? now : 0, .get_began = now});
    return readings;
  }

  Status GiveUp(Step step, const Member& member, const Error& cause) const {
    if (cause.code != Code::kIncomplete) return Fail(cause);
    board_.Record(step, {.given_up = 1});
    return Persist(job_, [&] { return member.reader.Release(step); });
  }

  Status Get(const std::vector<Reading>& readings) {
    const Nanos began = board_.Now();
    const std::vector<Status> results = CallForEach(
        job_, readings.size(),
        [&](std::size_t i) { return readings[i].step.StartGet(readings[i].member->pieces); },
        [&](std::size_t i) { return readings[i].step.Get(readings[i].member->pieces); });
    last_get_ = board_.Now() - began;
    return FirstError(readings, results);
  }

  Status Release(const std::vector<Reading>& readings) const {
    const std::vector<Status> results = CallForEach(
        job_, readings.size(), [&](std::size_t i) { return readings[i].step.StartRelease(); },
        [&](std::size_t i) { return readings[i].step.Release(); });
    return FirstError(readings, results);
  }

  Status FirstError(const std::vector<Reading>& readings,
                    const std::vector<Status>& results) const {
    for (std::size_t i = 0; i < results.size(); ++i) {
      if (!results[i]) return Blame(job_, life_.crew, readings[i].member->rank, results[i].error());
    }
    return {};
  }

  Status Verify(Batch batch, const Member& member) const {
    const Step step = batch.step;
    std::uint64_t bytes = 0;
    for (const auto& [index, view, hole] : member.expectations) {
      const Array& array = workload_.arrays[index];
      if (!batch.Has(workload_, index)) continue;
      const Pattern pattern = hole ? Pattern::OfHoles(workload_.seed, index)
                                   : Pattern::OfData(workload_.values, workload_.seed, step, index);
      if (const std::optional<Extents> wrong =
              FindWrongValue(view, array.shape, pattern.For(array))) {
        return Fail(Code::kSystem, "wrong {} in step {}, at [{}] of {}",
                    hole ? "fill value" : "value", step, fmt::join(*wrong, ", "),
                    Quoted(array.name));
      }
      if (hole) {
        Spoil(view, array.shape, pattern);  // The next step must write the same fill value again.
      } else {
        bytes += Product(view.box.count) * view.element_bytes;
      }
    }
    board_.Record(step, {.read_bytes = static_cast<std::int64_t>(bytes)});
    return {};
  }

  const Job& job_;
  const Workload& workload_;
  const Board& board_;
  const Life& life_;
  const Group& group_;
  std::vector<Member> members_;
  std::optional<Batch> aimed_at_;
  Nanos last_get_ = 0;
};

}  // namespace

Status Consume(const Job& job, const Life& life) { return Consumer(job, life).Run(); }

}  // namespace sluice::bench
