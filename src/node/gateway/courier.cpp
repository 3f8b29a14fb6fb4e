#include "node/gateway/courier.h"

#include "core/membership/membership.h"
#include "node/gateway/translation.h"
#include "transfer/jobs/commit.h"

namespace sluice::node {
namespace {

constexpr std::size_t kMaxHeldBytes = kMiB;

}  // namespace

Destination DestinationIn(const core::StagedStep& staged, Rank participant) {
  return {staged.generation, staged.declared.low,
          transfer::HomeOf(participant, staged.declaration().participants)};
}

Courier::Courier(const Self& self, const core::State& state, Proposer& proposer, const Feed& feed)
    : self_(self),
      state_(state),
      proposer_(proposer),
      feed_(feed),
      path_(transfer::DataPath::Create(self.loop, self.cluster.credentials)) {}

Courier::Room Courier::MakeRoom(const wire::Parcel& parcel) {
  const std::size_t bytes = parcel.bytes.size();
  if (held_bytes_ + bytes > kMaxHeldBytes) return nullptr;
  held_bytes_ += bytes;
  return {this, [this, bytes](const void* /*self*/) { held_bytes_ -= bytes; }};
}

io::Coroutine<bool> Courier::Deliver(const wire::Begin& begin, Destination to) {
  const wire::Parcel& parcel = *begin.parcel;
  const Instant began = self_.loop.Now();
  wire::Commit commit{begin.declare.step, begin.participant, parcel.seal, to.generation};
  commit.as_of = state_.index;
  commit.declared = to.declared;
  commit.shared = parcel.shared;
  commit.fixed = parcel.fixed;
  commit.author = begin.author;
  const auto fence = [this, generation = to.generation, stream = begin.stream](PutId put) {
    // After a wrong guess. Many fences would make that step's own puts begin again.
    const core::StagedStep* staged = state_.FindStep(generation);
    if (staged != nullptr && staged->stream != stream) return;
    proposer_.Propose(core::StepCommand{generation, core::Fence{put}});
  };
  const std::pair versions(state_.map_version, feed_.shunning().version);
  if (std::exchange(versions_, versions) != versions) {
    ClusterMap map = core::MapOf(state_);
    feed_.shunning().Mark(map);
    path_->SetMap(map);
  }
  transfer::PutJob job{
      to.generation, {{parcel.bytes.data(), {.run_bytes = parcel.bytes.size()}}}, to.home, fence};
  job.first_choice = parcel.reader_at;
  auto storing = transfer::StoreFor(commit, *path_, std::move(job));
  const Status stored = co_await storing;
  if (!stored) co_return false;

  const PutId put = commit.placement.value().put;
  // The stored checksums were computed here. The digest ties them to the bytes that the client had.
  if (commit.contents == parcel.contents) {
    commit.layout = {parcel.layout};
    commit.spent_ms = parcel.spent_ms + (self_.loop.Now() - began) / 1ms;
    io::Signal<core::Outcome> applied;
    proposer_.Propose(
        ForLedger(wire::StreamCommand{begin.stream, begin.epoch, std::move(commit), begin.life}),
        applied.Setter());
    const core::Outcome outcome = co_await applied;
    if (!outcome.error && !outcome.needs_body && !outcome.to_check) co_return true;
  }
  fence(put);
  co_return false;
}

}  // namespace sluice::node
