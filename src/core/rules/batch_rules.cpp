// Committing a batch, put by put. See protocol/batches.h.
#include <algorithm>

#include <boost/container/flat_set.hpp>

#include "core/budget/pools.h"
#include "core/rules/put_rules.h"
#include "core/steps/overlaps.h"
#include "core/steps/series.h"
#include "core/streams/roster.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

bool BeginsOnPut(const StagedStep& staged, const Boxes& boxes, const SeriesFinder& finder) {
  return finder.HasMetStartOf(boxes) || StartsOnPut(staged, boxes);
}

// Whether the step has a put in its place. It is then a repeat or is refused, and adds nothing.
bool IsTaken(const State& state, const StagedStep& staged, Rank rank,
             const std::optional<Named<PackedLayout>>& layout, const SeriesFinder& finder = {}) {
  if (!layout) return false;
  if (FindInListed(staged, rank, layout->digest)) return true;
  if (const auto tile = staged.tiles().Find(layout->digest))
    return staged.PutAt(tile->slot).has_value();
  if (!layout->body) return false;
  const std::optional<Boxes> boxes = OpenLayout(state, PackedLayout(*layout->body));
  return boxes && BeginsOnPut(staged, *boxes, finder);
}

// Stripes stay whole until their step is freed. So those with a repeat in them must not be kept, or
// each restart of a rank would take room that nobody has reserved.
bool HasTakenPut(const StreamContext& context, const CommitBatch& batch) {
  const StagedStep* staged = context.state.FindLive(context.stream, batch.step);
  return staged != nullptr && !staged->complete() && !staged->contents.puts.empty() &&
         std::ranges::any_of(batch.members, [&](const Member& member) {
           return IsTaken(context.state, *staged, member.participant, member.layout) ||
                  HasAnyListed(*staged, member.participant, member.listed);
         });
}

// Likewise with those of a put that must come again, to bring its layout.
bool LacksLayout(const StreamContext& context, const CommitBatch& batch) {
  const StagedStep* staged = context.state.FindLive(context.stream, batch.step);
  return staged != nullptr && !staged->complete() &&
         std::ranges::any_of(batch.members, [&](const Member& member) {
           const auto& layout = member.layout;
           return layout && !layout->body && !staged->tiles().Find(layout->digest) &&
                  !FindLayout(context.state, *staged, layout->digest);
         });
}

// And with those of a rank that has been taken over, where the other puts would keep the stripes.
bool HasFencedAmongOthers(const StreamContext& context, const CommitBatch& batch) {
  const auto owns = [&](const Member& member) {
    return CheckOwner(context.name, context.stream, member.participant, member.author.tenure)
        .has_value();
  };
  return std::ranges::any_of(batch.members, owns) && !std::ranges::all_of(batch.members, owns);
}

class BatchJudge {
 public:
  BatchJudge(StreamContext& context, CommitBatch& batch)
      : context_(context),
        sifts_(HasTakenPut(context, batch) || LacksLayout(context, batch) ||
               HasFencedAmongOthers(context, batch)),
        commit_{.step = batch.step,
                .generation = batch.generation,
                .placement = std::move(batch.placement),
                .receipts = std::move(batch.receipts),
                .as_of = batch.as_of,
                .declared = batch.declared} {}

  void Take(Member& member) {
    commit_.participant = member.participant;
    commit_.seal = member.seal;
    commit_.layout = std::move(member.layout);
    commit_.contents = member.contents;
    commit_.shared = std::move(member.shared);
    commit_.author = std::move(member.author);
    commit_.spent_ms = member.spent_ms;
    commit_.fixed = std::move(member.fixed);
    BatchedPart part{member.start, member.series};
    if (IsHeldBack()) return Note({.accepted = false}, part.puts());
    if (member.series.empty()) {
      if (const StagedStep* staged = Sifted()) {
        const bool adds_bytes =
            commit_.layout &&
            !IsTaken(context_.state, *staged, commit_.participant, commit_.layout, finder_);
        const bool overtakes =
            (commit_.seal || !commit_.layout) && left_.contains(commit_.participant);
        if (adds_bytes || overtakes) return LeaveOut(1);
      }
      return Note(Try({part}), 1);
    }
    part.listed = member.listed;
    const std::optional<Boxes> boxes = OpenSeries(part);
    if (boxes) return boxes->listing ? TakeListed(*boxes, part) : TakeSeries(*boxes, part);
    const Error error{Code::kInvalidArgument,
                      NameOf(context_.name, commit_.step) + ": a series of puts is malformed"};
    Note({.accepted = false, .error = error}, part.puts());
  }

  // Its puts are stored anew for another try, so a copy of this command must add nothing.
  void Finish() {
    StagedStep* staged = context_.state.FindLive(context_.stream, commit_.step);
    if (staged != nullptr && commit_.placement && !recorded_) {
      Apply(context_.state, *staged, Fence{commit_.placement->put});
    }
  }

 private:
  struct Verdict {
    bool accepted = true;
    bool adds = false;
    std::optional<Error> error{};
  };

  [[nodiscard]] bool IsHeldBack() const { return failed_.contains(commit_.participant); }

  // The step, if puts that would add to it are left out.
  [[nodiscard]] const StagedStep* Sifted() const {
    const StagedStep* staged =
        sifts_ ? context_.state.FindLive(context_.stream, commit_.step) : nullptr;
    return staged != nullptr && !staged->complete() ? staged : nullptr;
  }

  // Later repeats may pass them, since those change no bytes.
  void LeaveOut(std::uint32_t puts) {
    left_.insert(commit_.participant);
    context_.unaccepted.push_back({std::exchange(next_, next_ + puts), puts});
  }

  Verdict Try(Batched batched) {
    batched.part.follows = recorded_;
    batched.finder = &finder_;
    Status status = Apply(context_, commit_, &batched);
    const bool asks = context_.needs_body || context_.to_check;
    context_.needs_body = false;
    context_.to_check.reset();
    if (!status) return {false, batched.adds, std::move(status.error())};
    recorded_ = recorded_ || (batched.adds && !asks);
    return {!asks, batched.adds};
  }

  void Note(Verdict verdict, std::uint32_t puts) {
    const std::uint32_t first = std::exchange(next_, next_ + puts);
    if (verdict.accepted) return;
    failed_.insert(commit_.participant);
    context_.unaccepted.push_back({first, puts, std::move(verdict.error)});
  }

  [[nodiscard]] std::optional<Boxes> OpenSeries(const BatchedPart& part) {
    auto& layout = commit_.layout;
    if (!layout || !layout->body || DigestOf(layout->body->outline) != layout->digest ||
        commit_.seal || !commit_.shared.empty() || commit_.fixed ||
        part.series.size() % sizeof commit_.contents.low != 0) {
      return std::nullopt;
    }
    std::optional<Boxes> boxes = OpenLayout(context_.state, *std::exchange(layout->body, {}));
    if (!boxes) return boxes;
    const bool is_sound = boxes->listing
                              ? boxes->cuttings.empty() && part.listed.size() == part.puts()
                              : part.listed.empty() && CountArrays(*boxes) == part.puts();
    return is_sound ? boxes : std::nullopt;
  }

  // Its puts share a table, so it cannot be halved. Unless it is all new, or repeats the same
  // series, none of them is accepted, and they come again with a table each.
  void TakeListed(const Boxes& boxes, const BatchedPart& part) {
    const StagedStep* staged = context_.state.FindLive(context_.stream, commit_.step);
    if (staged != nullptr && !staged->complete() &&
        !IsTaken(context_.state, *staged, commit_.participant, commit_.layout)) {
      if (HasAnyListed(*staged, commit_.participant, part.listed))
        return Note({.accepted = false}, part.puts());
      if (Sifted() != nullptr) return LeaveOut(part.puts());
    }
    Note(Try({part, &boxes}), part.puts());
  }

  // One whose puts may differ in their outcomes is halved, so those that agree stay together.
  void TakeSeries(const Boxes& boxes, const BatchedPart& part) {
    if (IsHeldBack()) return Note({.accepted = false}, part.puts());
    if (const StagedStep* staged = Sifted();
        staged != nullptr && !BeginsOnPut(*staged, boxes, finder_))
      return LeaveOut(part.puts());
    commit_.layout = {DigestOf(boxes.outline)};
    Verdict whole = Try({part, &boxes});
    if (whole.accepted || whole.adds || part.puts() == 1)
      return Note(std::move(whole), part.puts());

    constexpr std::size_t kEach = sizeof commit_.contents.low;
    const std::uint32_t half = part.puts() / 2;
    const auto [first, second] = SplitSeries(boxes, half);
    TakeSeries(first, {part.start, part.series.first((half - 1) * kEach)});
    commit_.contents = {.low = SeriesContents(part.series, half)};
    TakeSeries(second, {part.start + first.bytes, part.series.subspan(half * kEach)});
  }

  StreamContext& context_;
  bool sifts_;
  Commit commit_;  // Of the put whose turn it is.
  SeriesFinder finder_;
  bool recorded_ = false;
  std::uint32_t next_ = 0;
  boost::container::flat_set<Rank> failed_;  // Their later puts are held back.
  boost::container::flat_set<Rank> left_;    // A put of theirs was left out.
};

}  // namespace

Status Apply(StreamContext& context, CommitBatch& batch) {
  BatchJudge judge(context, batch);
  for (Member& member : batch.members) judge.Take(member);
  judge.Finish();
  return {};
}

}  // namespace sluice::core
