#include "transfer/stripes/get.h"

#include <list>
#include <set>

#include "packing/packed_fragment.h"
#include "transfer/jobs/whereabouts.h"
#include "transfer/stripes/checked_read.h"
#include "transfer/stripes/joint_read.h"
#include "transfer/stripes/rebuild.h"

namespace sluice::transfer {

Status CheckGet(const GetJob& job) {
  for (const Placement& placement : job.puts) {
    if (Status status = CheckPlacement(placement); !status) return status;
  }
  for (const GetJob::Part& part : job.parts) {
    if (part.put >= job.puts.size() ||
        !part.source.Within(0, part.source.bytes(), job.puts[part.put].striping.bytes) ||
        part.source.bytes() != part.target.bytes()) {
      return Fail(Code::kSystem, "a part of a get does not match the put that it is from");
    }
  }
  return {};
}

std::uint64_t BytesToFetch(const GetJob& job) {
  constexpr std::uint64_t kLeastBytesPerPut = 8 * kKiB;
  return std::max(job.bytes(), job.puts.size() * kLeastBytesPerPut);
}

namespace {

class GetTransfer final : public Job {
 public:
  GetTransfer(Context& context, SharedGetJob job, DataPath::Done<void> done, OnTurn on_turn)
      : Job(context.flow, job->on_flash ? Traffic::kFlashGets : Traffic::kGets, job->generation,
            BytesToFetch(*job), job->errand),
        context_(context),
        job_(std::move(job)),
        done_(std::move(done)),
        on_turn_(std::move(on_turn)),
        random_(context.loop.Random()) {}

 private:
  struct Read {
    explicit Read(FragmentRead what) : wanted(std::move(what)) {}

    [[nodiscard]] bool was_refused() const { return failure && failure->has_value(); }
    [[nodiscard]] bool from_parity() const { return rebuild || help; }

    FragmentRead wanted;
    InFlight in_flight;
    Instant asked_at;
    std::optional<CheckedRead> direct;
    std::optional<Answer> failure;  // of the direct read, from the fragment's own node
    bool asked_again = false;
    int helpers_left = 3;
    std::shared_ptr<const Placement> moved;  // It is, or has been, sought there.
    const Placement* planned = wanted.placement;
    Scratch scratch;
    std::unique_ptr<Rebuild> rebuild;
    std::unique_ptr<CheckedRead> help;
  };
  using Reads = std::list<Read>;
  struct Joint {
    ReadBundles::Bundle reads;
    InFlight in_flight{};
    std::optional<CheckedRead> call{};
  };
  using Joints = std::list<Joint>;

  void Step() override {
    if (!plan_) {
      if (on_turn_) TakeTurn(on_turn_());
      if (!job_) return Sleep();
      if (Status status = CheckGet(*job_); !status) return Finish(std::move(status));
      plan_.emplace(*job_, random_);
    }
    if (!to_rebuild_.empty()) {
      reads_.splice(reads_.begin(), to_rebuild_, to_rebuild_.begin());
      Recoup(reads_.begin());
    } else if (!unjoined_.empty()) {
      StartRead(reads_.emplace(reads_.begin(), std::move(unjoined_.front())));
      unjoined_.pop_front();
    } else if (!plan_->empty()) {
      ReadBundles::Bundle bundle = plan_->Next(StepBytes());
      for (const bool packed : {false, true}) StartJoints(bundle, packed);
      for (FragmentRead& wanted : bundle) {
        StartRead(reads_.emplace(reads_.begin(), std::move(wanted)));
      }
    } else if (AllRead()) {
      Finish({});
    } else {
      Sleep();
    }
  }

  void TakeTurn(GetTurn turn) {
    constexpr std::uint64_t kMultipleOfAnyCopies = 6;
    static_assert(kMaxParityFragments == 2);
    job_ = std::move(turn.job);
    if (turn.first_copies) random_ -= random_ % kMultipleOfAnyCopies;
  }

  [[nodiscard]] bool AllRead() const {
    return reads_.empty() && to_rebuild_.empty() && joints_.empty() && unjoined_.empty() &&
           plan_->empty();
  }

  // Takes the reads that can go together out of the bundle. After any trouble they go one by one.
  void StartJoints(ReadBundles::Bundle& bundle, bool packed) {
    if (bundle.empty()) return;
    const NodeId node = bundle.front().placement->nodes[bundle.front().fragment];
    if (context_.links.StandingOf(node) != Standing::kGood) return;
    for (auto reads = TakeJoint(bundle, packed); !reads.empty();
         reads = TakeJoint(bundle, packed)) {
      const auto joint = joints_.emplace(joints_.end());
      joint->reads = std::move(reads);
      std::uint64_t bytes = 0;
      for (const FragmentRead& read : joint->reads) bytes += read.GatheringCost();
      joint->in_flight = Take(bytes);
      joint->call.emplace(context_, *this, node, JointSelection(job_->generation, joint->reads),
                          [this, joint](const Answer& answer, ByteView selection) {
                            if (!Succeeded(answer)) return Unjoin(joint);
                            CopyFromJoint(joint->reads, selection);
                            joints_.erase(joint);
                            if (AllRead()) Finish({});
                          });
      joint->call->on_shunned = [this, joint] { Unjoin(joint); };
    }
  }

  void Unjoin(Joints::iterator joint) {
    unjoined_.splice(unjoined_.end(), joint->reads);
    joints_.erase(joint);
    Wake();
  }

  // The fragment, or in a mirror any copy of it, if a node in good standing has it.
  [[nodiscard]] std::optional<std::uint32_t> ChooseCopy(const FragmentRead& wanted) const {
    const std::uint32_t copies = wanted.copies();
    // On flash all readers agree on one, so that only that is fetched.
    const std::uint64_t first = job_->on_flash ? 0 : random_ % copies;
    for (std::uint32_t i = 0; i < copies; ++i) {
      const std::uint32_t copy = wanted.fragment / copies * copies + (first + i) % copies;
      if (context_.links.StandingOf(wanted.placement->nodes[copy]) == Standing::kGood) return copy;
    }
    return std::nullopt;
  }

  void StartRead(Reads::iterator read) {
    FragmentRead& wanted = read->wanted;
    const std::optional<std::uint32_t> copy = ChooseCopy(wanted);
    wanted.fragment = copy.value_or(wanted.fragment);
    const NodeId node = wanted.placement->nodes[wanted.fragment];
    if (!copy && !WorthTrying(node)) return QueueRebuild(read);
    read->asked_at = context_.loop.Now();
    if (wanted.Thin()) {
      read->in_flight = Take(wanted.GatheringCost());
      read->direct.emplace(context_, *this, node, SelectionOf(wanted),
                           [this, read](const Answer& answer, ByteView selection) {
                             if (!Succeeded(answer)) return OnFailure(read, answer);
                             read->wanted.CopyFromSelection(selection);
                             Forget(read);
                           });
    } else {
      const FragmentId id{job_->generation, wanted.placement->put, wanted.fragment};
      read->in_flight = Take(wanted.fetched_bytes());
      read->direct.emplace(context_, *this, node,
                           wire::ReadBlocks{id, wanted.fetched_offset(), wanted.fetched_bytes()},
                           wanted.HullTarget(), [this, read](const Answer& answer, ByteView hull) {
                             if (!Succeeded(answer)) return OnFailure(read, answer);
                             OnFetched(read, hull);
                           });
    }
    read->direct->on_shunned = [this, read, node] {
      WorthTrying(node) ? lateness_.Start() : QueueRebuild(read);
    };
    if (!copy) lateness_.Start();
  }

  // Parity costs several times the bytes, so a slow node is given the chance to keep up.
  [[nodiscard]] bool WorthTrying(NodeId node) const {
    return context_.links.StandingOf(node) <= Standing::kSlow && !laggards_.contains(node);
  }

  // Lateness alone is no cause: a node that many readers want is late, and parity would make
  // several nodes as late. Its peers must have found it slow too.
  std::optional<Instant> RebuildReadsAskedBy(Instant cutoff) {
    std::optional<Instant> oldest;
    for (auto next = reads_.begin(); next != reads_.end();) {
      const auto read = next++;
      const auto& [placement, fragment] = std::pair(read->wanted.placement, read->wanted.fragment);
      if (read->from_parity() || !QuickerFromParity(context_.links, *placement, fragment)) continue;
      if (read->asked_at > cutoff) {
        oldest = std::min(oldest.value_or(read->asked_at), read->asked_at);
        continue;
      }
      laggards_.insert(placement->nodes[fragment]);
      QueueRebuild(read);
    }
    return oldest;
  }

  void OnFailure(Reads::iterator read, const Answer& answer) {
    if (read->wanted.placement == read->planned) read->failure.emplace(answer);
    QueueRebuild(read);
  }

  // A rebuild moves several times the bytes, so it waits for room again.
  void QueueRebuild(Reads::iterator read) {
    read->direct.reset();
    read->help.reset();
    read->in_flight = {};
    to_rebuild_.splice(to_rebuild_.end(), reads_, read);
    Wake();
  }

  void Recoup(Reads::iterator read) {
    read->wanted.placement = read->planned;
    if (FollowMove(*read)) return StartRead(read);
    if (MayAskAgain(*read)) return AskAgain(read);
    const std::optional<NodeId> helper = HelperFor(*read);
    helper ? AskHelper(read, *helper) : StartRebuild(read);
  }

  // A node that is to rebuild a packed fragment, and gather from it. All readers choose alike. If
  // the fragment's own node has answered, the reader must draw its own conclusions.
  [[nodiscard]] std::optional<NodeId> HelperFor(const Read& read) const {
    constexpr std::uint64_t kMostStripeBytes = kKiB;  // In the request.
    const FragmentRead& wanted = read.wanted;
    const Placement& placement = *wanted.placement;
    if (read.helpers_left == 0 || read.was_refused() || !wanted.packed() || !wanted.Thin() ||
        wanted.RequestBytes() + kMostStripeBytes > wire::kMaxDataHeadBytes) {
      return std::nullopt;
    }
    const std::uint32_t width = placement.striping.width();
    const auto stripe = std::span(placement.nodes).subspan(wanted.fragment / width * width, width);
    const std::uint64_t first = HashOf(placement.put, wanted.fragment) % width;
    for (std::uint32_t next = 0; next < width; ++next) {
      const NodeId node = stripe[(first + next) % width];
      if (node != kNoNode && context_.links.StandingOf(node) == Standing::kGood) return node;
    }
    return std::nullopt;
  }

  void AskHelper(Reads::iterator read, NodeId helper) {
    const FragmentRead& wanted = read->wanted;
    --read->helpers_left;
    read->asked_again = false;  // Its own node may be back by the time that this has failed.
    const auto fragment = StripedFragment::Of(job_->generation, *wanted.placement, wanted.fragment);
    read->in_flight = Take(wanted.GatheringCost());
    read->help = std::make_unique<CheckedRead>(
        context_, *this, helper, wire::RebuildFragment{fragment, SelectionOf(wanted)}, ByteSpan(),
        [this, read](const Answer& answer, ByteView selection) {
          if (answer) read->helpers_left = 0;
          if (!Succeeded(answer)) return QueueRebuild(read);
          read->wanted.CopyFromSelection(selection);
          Forget(read);
        });
    read->help->on_shunned = [this, read] { QueueRebuild(read); };
  }

  [[nodiscard]] wire::ReadSelection SelectionOf(const FragmentRead& wanted) const {
    wire::ReadSelection request{
        .fragment = {job_->generation, wanted.placement->put, wanted.fragment},
        .packed = wanted.packed()};
    wanted.AddTo(request);
    return request;
  }

  // Repair may be over long before a get has its turn.
  bool FollowMove(Read& read) const {
    if (!job_->whereabouts || read.moved) return false;
    auto now = job_->whereabouts->Of(read.planned->put);
    const std::uint32_t fragment = read.wanted.fragment;
    if (!now || now->striping != read.planned->striping || now->lengths != read.planned->lengths ||
        now->nodes[fragment] == read.planned->nodes[fragment]) {
      return false;
    }
    read.moved = std::move(now);
    read.wanted.placement = read.moved.get();
    read.failure.reset();
    return true;
  }

  // A node seems silent while this host's link is overloaded, and rebuilding would add to that.
  [[nodiscard]] bool MayAskAgain(const Read& read) const {
    return !read.was_refused() && !read.asked_again && ChooseCopy(read.wanted);
  }

  void AskAgain(Reads::iterator read) {
    read->asked_again = true;
    read->failure.reset();
    StartRead(read);
  }

  void StartRebuild(Reads::iterator read) {
    const FragmentRead& wanted = read->wanted;
    ByteSpan hull = wanted.HullTarget();
    if (hull.empty()) {
      read->scratch = context_.scratch.Take(wanted.fetched_bytes());
      hull = read->scratch.bytes;
    }
    read->rebuild = std::make_unique<Rebuild>(context_, *this, job_->generation, *wanted.placement,
                                              wanted.fragment, wanted.fetched_offset(), hull);
    const bool narrowed = Narrow(*read);
    read->in_flight = Take(read->rebuild->cost());
    if (job_->on_absent) read->rebuild->on_absent = [this] { context_.loop.Post(job_->on_absent); };
    if (read->failure) read->rebuild->NoteFailure(*read->failure);
    read->rebuild->Start([this, read, hull, narrowed](Status status) {
      if (!status) return Finish(std::move(status));
      if (!narrowed) return OnFetched(read, hull);
      read->wanted.CopyFromSelection(read->scratch.bytes);
      Forget(read);
    });
  }

  // Parity works byte by byte, so a thin read of raw values needs only as much of the others.
  bool Narrow(Read& read) {
    const FragmentRead& wanted = read.wanted;
    if (!wanted.Thin() || wanted.packed() || wanted.summarized()) return false;
    wire::ReadSelection selection;
    wanted.AddTo(selection);
    Scratch room = context_.scratch.Take(wanted.selected_bytes);
    if (!read.rebuild->NarrowTo(std::move(selection), room.bytes)) return false;
    read.scratch = std::move(room);
    return true;
  }

  void OnFetched(Reads::iterator read, ByteView fetched) {
    const FragmentRead& wanted = read->wanted;
    if (!wanted.packed()) {
      if (wanted.HullTarget().empty()) wanted.CopyFromHull(fetched);
    } else if (!wanted.CopyFromPacked(fetched,
                                      context_.scratch.Take(packing::kUnpackingBytes).bytes)) {
      return Finish(
          Fail(Code::kSystem,
               "a fragment arrived sound, but does not unpack to the bytes that were put: "
               "Sluice has a bug, or this host or the producer's has faulty memory"));
    }
    Forget(read);
  }

  void Forget(Reads::iterator read) {
    const NodeId node = read->wanted.placement->nodes[read->wanted.fragment];
    if (!read->from_parity() && context_.links.StandingOf(node) == Standing::kGood) {
      lateness_.NoteAnswer(context_.loop.Now() - read->asked_at);
    }
    reads_.erase(read);
    if (AllRead()) Finish({});
  }

  void Finish(Status status) {
    reads_.clear();
    joints_.clear();
    Report(std::move(done_), std::move(status));
  }

  Context& context_;
  SharedGetJob job_;
  DataPath::Done<void> done_;
  OnTurn on_turn_;
  std::uint64_t random_;
  std::optional<ReadBundles> plan_;
  Joints joints_;
  ReadBundles::Bundle unjoined_;
  Reads reads_;  // under way
  Reads to_rebuild_;
  std::set<NodeId> laggards_;  // Slow nodes that have not kept up.
  LateWatch lateness_{context_.loop, std::bind_front(&GetTransfer::RebuildReadsAskedBy, this)};
};

}  // namespace

std::unique_ptr<Job> StartGet(Context& context, SharedGetJob job, DataPath::Done<void> done,
                              OnTurn on_turn) {
  return std::make_unique<GetTransfer>(context, std::move(job), std::move(done),
                                       std::move(on_turn));
}

}  // namespace sluice::transfer
