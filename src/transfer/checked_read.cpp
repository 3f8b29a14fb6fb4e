#include "transfer/checked_read.h"

namespace sluice::transfer {
namespace {

// Each takes a copy from the holder, and has room for only a few fragments.
constexpr std::size_t kMostStandIns = 16;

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
  Ask(node, {});
}

CheckedRead::CheckedRead(Context& context, Job& job, NodeId node,
                         const wire::ReadSelection& request, Done done)
    : Call(request),
      context_(context),
      job_(job),
      holder_(node),
      fragment_(request.fragment),
      done_(std::move(done)) {
  for (const wire::ReadSelection::Part& part : request.parts) length_ += part.to - part.from;
  Ask(node, {});
}

Payload CheckedRead::MakePayload() {
  sums_.clear();
  job_.NoteAsked(node_);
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
    const std::optional<NodeId> stand_in = ChooseStandIn();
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

// One of the same few for all readers of the fragment. None if the choice falls on the holder.
std::optional<NodeId> CheckedRead::ChooseStandIn() const {
  const std::size_t nodes = context_.links.map().nodes.size();
  const std::size_t place = HashOf(fragment_.put, fragment_.index) % nodes +
                            context_.loop.Random() % std::min(kMostStandIns, nodes);
  for (std::size_t next = 0; next < std::min(kMostStandIns, nodes); ++next) {
    const NodeId node = (place + next) % nodes;
    if (node == holder_) break;
    if (context_.links.Prompt(node)) return node;
  }
  return std::nullopt;
}

}  // namespace sluice::transfer
