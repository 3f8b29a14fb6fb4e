#include "transfer/stripes/checked_read.h"

namespace sluice::transfer {
namespace {

// The stand-ins are drawn at random, so their room cannot be filled to the brim.
wire::Routing FirstRouting(const Context& context, const Job& job) {
  const std::uint64_t nodes = context.links.map().nodes.size();
  const std::uint64_t copies = nodes * wire::kStandInBytes * 3 / 4 / (job.total_bytes() + 1);
  return {.stand_ins = static_cast<std::uint8_t>(
              std::min<std::uint64_t>({copies, nodes - 1, wire::kMostStandIns}))};
}

}  // namespace

CheckedRead::CheckedRead(Context& context, Job& job, NodeId node, wire::ReadBlocks request,
                         ByteSpan into, Done done)
    : Call(request),
      context_(context),
      job_(job),
      holder_(node),
      fragment_(request.fragment),
      length_(request.length),
      done_(std::move(done)),
      landed_{.bytes = into} {
  Ask(node, FirstRouting(context, job));
}

CheckedRead::CheckedRead(Context& context, Job& job, NodeId node,
                         const wire::ReadSelection& request, Done done)
    : Call(request),
      context_(context),
      job_(job),
      holder_(node),
      fragment_(request.fragment),
      length_(request.ReplyBytes()),
      done_(std::move(done)) {
  Ask(node, FirstRouting(context, job));
}

CheckedRead::CheckedRead(Context& context, Job& job, NodeId node,
                         const wire::RebuildFragment& request, ByteSpan into, Done done)
    : Call(request),
      context_(context),
      job_(job),
      holder_(node),
      fragment_(request.fragment.id),
      length_(request.selection ? request.selection->ReplyBytes() : into.size()),
      done_(std::move(done)),
      landed_{.bytes = into} {
  Ask(node, {.insists = true});
}

Payload CheckedRead::MakePayload() {
  sums_.clear();
  job_.NoteAsked(node_);
  Report(length_ >= wire::kLargeReplyBytes ? job_.WayBackFrom(node_) : std::nullopt);
  return {};
}

io::Landing CheckedRead::Land(std::size_t body_bytes) {
  if (body_bytes != length_ + ChecksumBytes(length_)) return {};
  // Taken only now, so that the many reads in flight share a few warm buffers.
  if (landed_.bytes.empty()) landed_ = context_.scratch.Take(length_);
  sums_.resize(ChecksumBytes(length_), boost::container::default_init);
  return {landed_.bytes, ByteSpan(sums_.data(), sums_.size())};
}

void CheckedRead::OnAnswer(const Answer& answer) {
  const bool crowded = answer && answer->outcome == wire::DataOutcome::kCrowded;
  job_.NoteAnswer(node_, crowded ? 0 : length_, answer);
  const bool good = Succeeded(answer) && !sums_.empty() &&
                    ChecksumsMatch(landed_.bytes, {sums_.data(), sums_.size()});
  if (!good && node_ != holder_) return ReturnToHolder();
  if (crowded) {
    const std::optional<NodeId> stand_in = FindStandIn(answer->stand_in);
    return Ask(stand_in.value_or(holder_), {true, stand_in ? holder_ : kNoNode});
  }

  const Scratch landed = std::move(landed_);
  const Done done = std::move(done_);
  if (!Succeeded(answer)) return done(answer, {});
  if (good) return done(answer, landed.bytes);
  context_.links.Tell(node_, wire::CheckFragment{fragment_});
  done(Reply{wire::DataOutcome::kFailed, answer->from}, {});
}

void CheckedRead::OnShunned() {
  if (node_ != holder_) return ReturnToHolder();
  if (const auto callback = on_shunned) callback();
}

// Any news of the holder came while this read was not waiting for it.
void CheckedRead::ReturnToHolder() {
  Withdraw();
  Ask(holder_, {.insists = true});
  if (context_.links.StandingOf(holder_) != Standing::kGood) OnShunned();
}

void CheckedRead::Ask(NodeId node, wire::Routing routing) {
  node_ = node;
  Route(routing);
  context_.links.Ask(node, *this);
}

// All readers of the fragment number them alike. The holder, which has had its share, is not one.
std::optional<NodeId> CheckedRead::FindStandIn(std::uint8_t number) const {
  const std::size_t nodes = context_.links.map().nodes.size();
  const std::size_t first = HashOf(fragment_.put, fragment_.index) % nodes + number;
  for (std::size_t next = 0; next < std::min<std::size_t>(wire::kMostStandIns, nodes - 1); ++next) {
    const NodeId node = (holder_ + 1 + (first + next) % (nodes - 1)) % nodes;
    if (context_.links.Prompt(node)) return node;
  }
  return std::nullopt;
}

}  // namespace sluice::transfer
