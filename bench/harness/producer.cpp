// A crew of producers: compute, generate, put, and meet the others.

#include "harness/job.h"
#include "harness/rank_memory.h"
#include "io/timeline.h"

namespace sluice::bench {
namespace {

// One of a rank's arrays. A non-blocking producer has two, which it uses in turn.
struct Slot {
  RankMemory memory;
  std::vector<Source> pieces;
  std::optional<Pending<void>> put;
};

// The slots of all the crew's ranks that take the same steps, and the batch that they hold.
struct Turn {
  std::vector<Slot> slots;
  std::optional<Batch> batch;
  Declaration declaration;
};

class Producer {
 public:
  Producer(const Job& job, const Life& life)
      : job_(job),
        workload_(job.workload),
        board_(job.board),
        life_(life),
        ranks_(life.crew.ranks),
        absent_(life.resumes_at.has_value()) {}

  Status Run() {
    if (Status ready = Prepare(); !ready) return ready;
    if (!life_.resumes_at) board_.Ready(ranks_.size());
    if (!board_.AwaitLevel(kReady, 1)) return RunStopped();
    for (Step step = life_.resumes_at.value_or(0); step < workload_.steps; ++step) {
      if (Status done = RunStep(step); !done) return done;
    }
    if (Status drained = Drain(); !drained) return drained;
    if (!board_.AwaitLevel(kConsumed, workload_.steps)) return RunStopped();
    return CloseWriters();
  }

 private:
  Status Prepare() {
    turns_.resize(workload_.producers.async ? 2 : 1);
    const Result<Client> client = Connect(job_);
    if (!client) return Blame(job_, life_.crew, ranks_.front(), client.error());
    for (const Rank rank : ranks_) {
      if (Status added = AddRank(rank); !added) {
        return Blame(job_, life_.crew, rank, added.error());
      }
    }
    return OpenWriters(*client);
  }

  Status OpenWriters(const Client& client) {
    const WriterOptions options{.run = job_.stream};  // All hosts know it, and no other run does.
    std::vector<Result<Writer>> opened = CallForEach(
        job_, ranks_.size(),
        [&](std::size_t i) { return client.StartOpenWriter(job_.stream, ranks_[i], options); },
        [&](std::size_t i) { return client.OpenWriter(job_.stream, ranks_[i], options); });
    for (std::size_t i = 0; i < ranks_.size(); ++i) {
      if (!opened[i]) return Blame(job_, life_.crew, ranks_[i], opened[i].error());
      writers_.push_back(*std::move(opened[i]));
    }
    return {};
  }

  [[nodiscard]] Status CloseWriters() const {
    const std::vector<Status> closed = CallForEach(
        job_, ranks_.size(), [&](std::size_t i) { return writers_[i].StartClose(); },
        [&](std::size_t i) { return writers_[i].Close(); });
    for (std::size_t i = 0; i < ranks_.size(); ++i) {
      if (!closed[i]) return Blame(job_, life_.crew, ranks_[i], closed[i].error());
    }
    return {};
  }

  Status AddRank(Rank rank) {
    std::vector<Tile> tiles;
    Decomposition::Lists lists;
    for (std::size_t array = 0; array < workload_.arrays.size(); ++array) {
      Result<std::vector<View>> views = job_.decomposition.Views(rank, array, lists);
      if (!views) return Fail(views.error());
      for (View& view : *views) tiles.push_back({.array = array, .view = std::move(view)});
    }
    for (Turn& turn : turns_) {
      Result<RankMemory> memory = RankMemory::Allocate(workload_, tiles, workload_.producers.halo);
      if (!memory) return Fail(memory.error());
      turn.slots.push_back({.memory = *std::move(memory)});
    }
    return {};
  }

  Status RunStep(Step step) {
    // A rank that was away finds that the consumers have given some steps up.
    if (board_.Get(kConsumed) <= step || std::ranges::count(life_.events, step, &Event::step) > 0) {
      if (Status handed_off = HandOff(step); !handed_off) return handed_off;
    }
    board_.Finish(Side::kProducers, step, ranks_.size());
    if (std::exchange(absent_, false)) board_.Adjust(kAbsent, -1);
    const auto met = [&] { return board_.Get(kProduced) > step || board_.Get(kAbsent) > 0; };
    if (workload_.producers.barrier && !board_.Await(kProduced, met)) return RunStopped();
    const bool warmed_up = step + 1 == workload_.WarmUpSteps() && WarmUpIsUneventful();
    if (!warmed_up && !workload_.producers.lockstep) return {};
    // No timed byte moves before the clock starts, and no other byte after.
    if (Status drained = Drain(); !drained) return drained;
    return board_.AwaitLevel(kConsumed, step + 1) ? Status() : RunStopped();
  }

  [[nodiscard]] bool WarmUpIsUneventful() const {
    return workload_.events.empty() || workload_.events.front().step >= workload_.WarmUpSteps();
  }

  Status HandOff(Step step) {
    if (!AwaitRecovery(job_, step)) return RunStopped();
    const bool ahead = workload_.producers.barrier && board_.Get(kProduced) < step;
    board_.Record(step, {.began = board_.Now(), .ran_ahead = ahead ? 1 : 0});
    if (!board_.Sleep(workload_.producers.compute)) return RunStopped();

    Turn& turn = turns_[step % turns_.size()];
    const Nanos wait_began = board_.Now();
    if (Status settled = Settle(turn); !settled) return settled;
    const Nanos waited = board_.Now() - wait_began;
    Load(turn, {.step = step});
    for (const Event& event : life_.events) {
      if (event.step != step) continue;
      if (Status suffered = Suffer(event, turn); !suffered) return suffered;
    }

    const Nanos put_began = board_.Now();
    board_.Record(step, {.put_began = put_began});
    io::Span putting("put", step);
    if (Status put = PutBatches(turn, step); !put) return put;
    putting.End();
    const Nanos put_ended = board_.Now();
    last_stall_ = waited + put_ended - put_began;
    board_.Record(
        step,
        {.put_ended = put_ended, .stall = last_stall_, .late_stall = absent_ ? last_stall_ : 0});
    return {};
  }

  // The first is loaded already. Loading the others counts as stall, since the host's other ranks
  // use the link meanwhile.
  Status PutBatches(Turn& turn, Step step) {
    for (std::size_t next = 1; next < Batches(workload_); ++next) {
      if (Status put = Put(turn).and_then([&] { return Settle(turn); }); !put) return put;
      Load(turn, {step, next});
    }
    return Put(turn);
  }

  void Load(Turn& turn, Batch batch) const {
    const Step step = batch.step;
    const bool same_arrays = turn.batch && HaveSameArrays(workload_, *turn.batch, batch);
    turn.batch = batch;
    if (!same_arrays) turn.declaration = job_.decomposition.Declare(step);
    for (Slot& slot : turn.slots) {
      if (!same_arrays) slot.pieces = PiecesOf<Source>(batch, workload_, slot.memory);
      for (const auto& [index, view] : slot.memory.tiles()) {
        const Array& array = workload_.arrays[index];
        if (!batch.Has(workload_, index)) continue;
        Generate(view, array.shape,
                 Pattern::OfData(workload_.values, workload_.seed, step, index).For(array));
      }
    }
  }

  Status Suffer(const Event& event, Turn& turn) {
    Slot& slot = turn.slots.front();
    if (event.action == Action::kPlantWrongValue) {
      for (const Tile& tile : slot.memory.tiles()) {
        if (turn.batch.value().Has(workload_, tile.array)) *tile.view.data ^= std::byte{1};
      }
      return {};
    }
    if (Status drained = Drain(); !drained) return drained;
    if (!std::exchange(absent_, true)) board_.Adjust(kAbsent, 1);
    if (event.action == Action::kDelayProducer) {
      return board_.Sleep(*event.length) ? Status() : RunStopped();
    }
    if (event.during == Moment::kPut) {
      slot.put = StartPut(turn, 0);
      if (!board_.Sleep(std::chrono::nanoseconds(last_stall_ / 2))) return RunStopped();
    }
    Die();
  }

  Status Put(Turn& turn) {
    if (!workload_.producers.async && ranks_.size() == 1) {
      return Conclude(turn, 0, BlockingPut(turn, 0));
    }
    for (std::size_t i = 0; i < ranks_.size(); ++i) turn.slots[i].put = StartPut(turn, i);
    return workload_.producers.async ? Status() : Settle(turn);
  }

  // Waits for the puts that were started from these slots.
  Status Settle(Turn& turn) {
    for (std::size_t i = 0; i < ranks_.size(); ++i) {
      std::optional<Pending<void>> put = std::exchange(turn.slots[i].put, std::nullopt);
      if (!put) continue;
      if (Status done = Conclude(turn, i, put->Wait()); !done) return done;
    }
    return {};
  }

  Status Drain() {
    Turn* older = &turns_.front();
    Turn* newer = &turns_.back();
    if (newer->batch < older->batch) std::swap(older, newer);
    return Settle(*older).and_then([&] { return Settle(*newer); });
  }

  // A step that has gone without this put was given up, which its consumers report.
  Status Conclude(const Turn& turn, std::size_t i, Status first_try) const {
    const Status put = Persist(job_, std::move(first_try), [&] { return BlockingPut(turn, i); });
    if (put || put.error().code == Code::kAborted || put.error().code == Code::kAlreadyFreed) {
      return {};
    }
    return Blame(job_, life_.crew, ranks_[i], put.error());
  }

  [[nodiscard]] PutOptions OptionsFor(Batch batch) const {
    return {.seal = batch.IsLast(workload_), .timeout = workload_.producers.put_timeout};
  }

  [[nodiscard]] Status BlockingPut(const Turn& turn, std::size_t i) const {
    return writers_[i].Put(turn.batch->step, turn.declaration, turn.slots[i].pieces,
                           OptionsFor(*turn.batch));
  }

  [[nodiscard]] Pending<void> StartPut(const Turn& turn, std::size_t i) const {
    return writers_[i].StartPut(turn.batch->step, turn.declaration, turn.slots[i].pieces,
                                OptionsFor(*turn.batch));
  }

  const Job& job_;
  const Workload& workload_;
  const Board& board_;
  const Life& life_;
  const std::vector<Rank>& ranks_;
  std::vector<Writer> writers_;  // as ranks_
  std::vector<Turn> turns_;
  bool absent_;  // Counted in kAbsent, until this rank next finishes a step.
  Nanos last_stall_ = 0;
};

}  // namespace

Status Produce(const Job& job, const Life& life) { return Producer(job, life).Run(); }

}  // namespace sluice::bench
