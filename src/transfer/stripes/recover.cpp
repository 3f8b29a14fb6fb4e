#include "transfer/stripes/recover.h"

#include "transfer/stripes/rebuild.h"

namespace sluice::transfer {
namespace {

constexpr Duration kDeferencePeriod = 10ms;

// Not from the pool, whose rounding and idle buffers would double what repair costs a node.
SharedBody NewBody(std::uint32_t length) {
  struct Owned {
    std::unique_ptr<std::byte[]> memory;
    ByteSpan bytes;
  };
  const std::size_t bytes = length + ChecksumBytes(length);
  const auto owned = std::make_shared<Owned>();
  owned->memory = std::make_unique_for_overwrite<std::byte[]>(bytes);
  owned->bytes = {owned->memory.get(), bytes};
  return {owned, &owned->bytes};
}

class RecoverTransfer final : public Job {
 public:
  // One that has a helper takes no seat. The helper's own does, and may be on the same host.
  RecoverTransfer(Context& context, RecoverJob job, DataPath::Done<SharedBody> done)
      : Job(context.flow, Traffic::kRepairs, job.fragment.id.generation,
            job.helper == kNoNode ? job.fragment.DataBytes() : 0),
        context_(context),
        job_(std::move(job)),
        done_(std::move(done)) {}

 private:
  void Step() override {
    Sleep();
    if (!job_.fragment.Valid()) {
      return Finish(
          Fail(Code::kInvalidArgument, "the put has no fragment {}", job_.fragment.id.index));
    }
    const Deference deference = job_.deference ? job_.deference() : Deference::kNone;
    if (deference == Deference::kWaits) {
      return context_.loop.After(kDeferencePeriod, lifetime_.Guard([this] { Wake(); }));
    }
    GiveWayToRanks(deference);
    body_ = NewBody(job_.fragment.length());
    const ByteSpan out = body_->first(job_.fragment.length());
    job_.helper == kNoNode ? ReadStripe(out) : AskHelper(out);
  }

  void ReadStripe(ByteSpan out) {
    rebuild_.emplace(context_, *this, job_.fragment, 0, out);
    rebuild_->MarkAsRepair();
    if (job_.holder_lacks_it) rebuild_->NoteFailure(Reply{wire::DataOutcome::kFailed, {}});
    in_flight_ = Take(rebuild_->cost());
    rebuild_->Start(std::bind_front(&RecoverTransfer::Finish, this));
  }

  void AskHelper(ByteSpan out) {
    const auto give_up = [this] {
      Finish(Fail(Code::kUnavailable, "node {} does not help", job_.helper));
    };
    in_flight_ = Take(out.size());
    help_.emplace(context_, *this, job_.helper, wire::RebuildFragment{job_.fragment}, out,
                  [this, give_up](const Answer& answer, ByteView /*bytes*/) {
                    Succeeded(answer) ? Finish({}) : give_up();
                  });
    help_->on_shunned = give_up;
  }

  void Finish(const Status& status) {
    in_flight_ = {};
    help_.reset();
    if (!status) return Report(std::move(done_), Fail(status.error()));
    const std::uint32_t length = job_.fragment.length();
    WriteChecksums(body_->first(length), body_->subspan(length));
    Report(std::move(done_), std::move(body_));
  }

  Context& context_;
  RecoverJob job_;
  DataPath::Done<SharedBody> done_;
  SharedBody body_;
  InFlight in_flight_;
  std::optional<Rebuild> rebuild_;
  std::optional<CheckedRead> help_;
  io::Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Transfer> StartRecover(Context& context, RecoverJob job,
                                       DataPath::Done<SharedBody> done) {
  if (context.links.StandingOf(job.helper) != Standing::kGood) job.helper = kNoNode;
  return std::make_unique<RecoverTransfer>(context, std::move(job), std::move(done));
}

}  // namespace sluice::transfer
