// A producer that is sometimes late, repeats itself, and contradicts itself.
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "block.h"
#include "rank.h"

namespace sluice::history {
namespace {

// One put of a step. It comes in two versions, with the same boxes and different bytes.
struct Part {
  Step step = 0;
  std::size_t index = 0;
  bool seal = false;
  const Declaration* declaration = nullptr;
  std::vector<Block> blocks;
};

// What a call to put a part takes. Its pieces point to `shared`.
struct Offer {
  SharedValue shared;
  std::vector<Source> pieces{};
  Json details{};
};

enum class Mode : std::uint8_t { kBlocking, kBackground };

class Producer {
 public:
  Producer(Process& process, Client client) : process_(process), client_(std::move(client)) {}

  Status Run() {
    if (Status attached = Attach(); !attached) return attached;
    const Step first = options().first_step & ~Step{options().stream.swapped};
    for (Step turn = first; !process_.WindingDown(); ++turn) {
      if (process_.Unlucky(150)) process_.Sleep(200, 2500);
      // It only computes, but for longer than a lease lasts.
      if (options().stream.mortal && process_.Unlucky(60)) process_.Sleep(4000, 5000);
      std::this_thread::sleep_for(options().pace);
      Status put = PutStep(StepAt(turn));
      if (!put && !Failed(put, Code::kAlreadyFreed) && !Failed(put, Code::kAborted)) return put;
      if (options().stream.mortal && process_.Unlucky(20)) std::raise(SIGKILL);
      if (process_.dice().OneIn(process_.WindingDown() ? 2 : 30)) {
        const std::optional<Writer> earlier = process_.dice().OneIn(2) ? writer_ : std::nullopt;
        if (Status attached = Attach(); !attached) return attached;
        if (earlier) TryFenced(*earlier, turn);
      }
      if (process_.Unlucky(100)) {
        if (Status met = MeetSecondRun(turn); !met) return met;
      }
    }
    return Persist([&] {
      return process_.Return(process_.Await(writer_->StartClose(process_.Invoke("close"))));
    });
  }

 private:
  [[nodiscard]] const RankOptions& options() const { return process_.options(); }

  // Drops any earlier writer. Word of that must not undo what the new one does, such as closing.
  Status Attach() {
    writer_.reset();
    return Persist([&] {
             Pending<Writer> opening = client_.StartOpenWriter(
                 options().stream.name, options().rank, process_.Invoke("attach"));
             return process_.Return(process_.dice().OneIn(3) ? process_.Cancel(std::move(opening))
                                                             : process_.Await(std::move(opening)));
           })
        .map([&](const Writer& opened) { writer_ = opened; });
  }

  // Consumers would wait for ever for the step, if this declared it.
  void TryFenced(const Writer& fenced, Step turn) {
    const Step step = turn + 1'000'000;
    const Declaration declaration = PlanStep(options().stream, step).declaration;
    std::ignore = process_.Return(
        fenced.Put(step, declaration, {}, {.timeout = process_.Invoke("fenced_put")}));
    std::ignore = process_.Return(fenced.Close(process_.Invoke("fenced_close")));
  }

  // In a stream of its own, whose leases outlast any pause.
  Status MeetSecondRun(Step turn) {
    const std::string stream = fmt::format("crowd-runs-{}-{}", options().luck, turn);
    const Declaration declaration{.arrays = {{"a", DType::kUint8, {2}}},
                                  .participants = 2,
                                  .consumers = {{"g", 1}},
                                  .fill_timeout = std::chrono::hours(1)};
    const auto open = [&](Rank rank, const std::string& run) {
      return Persist([&] { return client_.OpenWriter(stream, rank, WriterOptions{run}); });
    };
    const Result<Writer> first = open(0, "first");
    const Result<Writer> second = open(1, "second");
    if (!first || !second) return tl::unexpected((first ? second : first).error());
    if (Status put = Persist([&] { return first->Put(0, declaration, {}); }); !put) return put;
    constexpr Timeout kBrief{200};
    Process::RecordInvocation("second_run_put", kBrief, Json::object());
    std::ignore = process_.Return(second->Put(0, declaration, {}, {.timeout = kBrief}));
    return Persist([&] { return client_.Abort(stream, 0); }).and_then([&] {
      return Persist([&] { return client_.CloseStream(stream); });
    });
  }

  [[nodiscard]] Step StepAt(Step turn) const {
    const bool swapped = options().stream.swapped && Dice{options().stream.seed, turn / 2}.OneIn(2);
    return swapped ? turn ^ 1U : turn;
  }

  // The same in every process of this rank, so that a restarted one repeats the same puts. Only
  // their layout in memory differs.
  std::vector<Part> Split(const StepPlan& plan, Step step) {
    Dice dice{options().rank, options().stream.seed, DecompositionOf(options().stream, step)};
    const bool contiguous = options().stream.contiguous;
    const std::size_t lots = contiguous ? 1 : dice.Between(1, 3);
    const std::size_t apart = options().stream.piecewise ? plan.arrays.size() : 1;
    std::vector<Part> parts(lots * apart);
    for (const ArrayPlan& array : plan.arrays) {
      for (const Tile& tile : array.tiles) {
        if (tile.owner != options().rank) continue;
        if (contiguous && !parts.back().blocks.empty()) parts.emplace_back();
        const std::size_t number = &array - plan.arrays.data();
        Part& part = contiguous ? parts.back() : parts[tile.lot % lots * apart + number % apart];
        part.blocks.emplace_back(array, tile.cells,
                                 contiguous ? Layout{} : AnyLayout(process_.dice()));
      }
    }
    for (std::size_t i = 0; i < parts.size(); ++i) {
      parts[i].step = step;
      parts[i].index = i;
      parts[i].declaration = &plan.declaration;
    }
    parts.back().seal = true;
    return parts;
  }

  Status PutStep(Step step) {
    const StepPlan plan = PlanStep(options().stream, step);
    std::vector<Part> parts = Split(plan, step);
    for (int round = 0; options().stream.piecewise && round < 3; ++round) {
      // Sometimes only the first few, so that the next round is partly a repeat.
      const bool all = !process_.Unlucky(4);
      const std::span some(parts.data(),
                           all ? parts.size() : process_.dice().Between(1, parts.size()));
      const bool saved = process_.dice().OneIn(2) ? StartAll(some) : AddAll(some);
      if (saved && all && !process_.Unlucky(4)) return {};
    }
    for (Part& part : parts) {
      if (Status put = PutEitherVersion(part); !put) return put;
      // The checker judges the answers to these repeats. They block, because a writer refuses to
      // seal after a background put has failed.
      if (process_.Unlucky(6)) std::ignore = Put(part, /*second_version=*/false, Mode::kBlocking);
      if (process_.Unlucky(10)) std::ignore = Put(part, /*second_version=*/true, Mode::kBlocking);
    }
    return {};
  }

  // Sometimes changes version after an unknown outcome, so that the two versions race.
  Status PutEitherVersion(Part& part) {
    bool second_version = process_.Unlucky(8);
    const Mode mode = process_.dice().OneIn(2) ? Mode::kBlocking : Mode::kBackground;
    for (;;) {
      Status put = Put(part, second_version, mode);
      if (Failed(put, Code::kConflict)) {
        second_version = !second_version;
        process_.Sleep(1, 20);
      } else if (put || !IsRetryable(put.error().code)) {
        return put;
      } else if (process_.Unlucky(3)) {
        second_version = !second_version;
      }
    }
  }

  void Fill(Part& part, bool second_version, Offer& offer) const {
    Dice noise{options().stream.seed, part.step, options().rank, part.index, second_version};
    for (Block& block : part.blocks) block.FillWithNoise(noise.Bits());
    offer.shared.value = Dice{options().stream.seed, part.step}.Bits();
    offer.pieces = offer.shared.With(SourcesOf(part.blocks, options().stream));
    offer.details = {{"step", part.step},
                     {"part", part.index},
                     {"seal", part.seal},
                     {"bytes", PayloadOf(part.blocks)},
                     {"strided", AreStrided(part.blocks)},
                     {"cells", offer.shared.With(HashesOf(part.blocks))}};
  }

  // A put that a failed one has stopped is recorded as having no known outcome.
  bool ReturnOneOfMany(const Status& put) {
    return process_.Return(Failed(put, Code::kCancelled) ? Cancelled() : put).has_value();
  }

  // Whether all were saved.
  bool StartAll(std::span<Part> parts) {
    std::deque<Offer> offers;
    std::vector<Pending<void>> puts;
    Timeout timeout{};
    for (Part& part : parts) {
      Offer& offer = offers.emplace_back(SharedValue{options().stream});
      Fill(part, process_.Unlucky(40), offer);
      // They are waited for in turn, so none may have less time than an earlier one.
      if (puts.empty() || process_.dice().OneIn(4))
        timeout = std::max(timeout, process_.DrawTimeout());
      offer.details["how"] = "started";
      Process::RecordInvocation("put", timeout, offer.details);
      puts.push_back(writer_->StartPut(part.step, *part.declaration, offer.pieces,
                                       {.seal = part.seal, .timeout = timeout}));
    }
    bool saved = true;
    for (Pending<void>& put : puts) saved = ReturnOneOfMany(put.Wait()) && saved;
    return saved;
  }

  // Likewise. Only a draft's seal tells the outcome of its adds.
  bool AddAll(std::span<Part> parts) {
    const auto end = std::chrono::steady_clock::now() + kPatientTimeout;
    const auto left = [&] {
      const auto rest = std::chrono::ceil<Timeout>(end - std::chrono::steady_clock::now());
      return std::max(rest, Timeout(1));
    };
    const Draft draft = writer_->Begin(parts.front().step, *parts.front().declaration);
    Status saved;
    std::size_t added = 0;
    for (; saved && added < parts.size(); ++added) {
      Offer offer{{options().stream}};
      Fill(parts[added], process_.Unlucky(40), offer);
      offer.details["how"] = "draft";
      Process::RecordInvocation("put", kPatientTimeout, offer.details);
      saved = draft.Add(offer.pieces, {.timeout = left()});
      for (Block& block : parts[added].blocks) block.Clear();
    }
    if (!parts.back().seal) process_.Hesitate();
    if (saved && parts.back().seal) saved = draft.Seal(std::min(left(), process_.DrawTimeout()));
    draft.Drop();
    const bool sealed = saved && parts.back().seal;
    // Which add met a conflict is not known. Any other error is recorded as the last add's.
    const bool unknown =
        saved ? !sealed : Failed(saved, Code::kConflict) || IsRetryable(saved.error().code);
    for (; added > 0; --added)
      ReturnOneOfMany(unknown || (!saved && added > 1) ? Cancelled() : saved);
    return sealed;
  }

  Status Put(Part& part, bool second_version, Mode mode) {
    Offer offer{{options().stream}};
    Fill(part, second_version, offer);
    const std::vector<Source>& pieces = offer.pieces;
    const Timeout timeout = process_.Invoke("put", offer.details);
    const PutOptions how{.seal = part.seal, .timeout = timeout};
    Status put = mode == Mode::kBlocking ? writer_->Put(part.step, *part.declaration, pieces, how)
                                         : PutInBackground(part, pieces, how);
    std::ignore = process_.Return(put);
    // The memory is ours again, so whatever the client still sent from it would be wrong.
    for (Block& block : part.blocks) block.Clear();
    return put;
  }

  // Half of them have a buffer, which is often too small. Their memory is cleared once it is free.
  Status PutInBackground(Part& part, const std::vector<Source>& pieces, PutOptions how) {
    if (process_.dice().OneIn(2))
      how.buffer = process_.dice().Between(1, 3 * PayloadOf(part.blocks) + 1);
    Pending<void> put = writer_->StartPut(part.step, *part.declaration, pieces, how);
    if (how.buffer > 0 && !process_.Unlucky(8)) {
      std::ignore = put.WaitCopied();
      for (Block& block : part.blocks) block.Clear();
    }
    return process_.AwaitOrCancel(std::move(put));
  }

  Process& process_;
  Client client_;
  std::optional<Writer> writer_;
};

}  // namespace

Status Produce(Process& process, const Client& client) { return Producer(process, client).Run(); }

}  // namespace sluice::history
