#include "transfer/checked_read.h"

namespace sluice::transfer {

CheckedRead::CheckedRead(Context& context, Job& job, NodeId node, wire::ReadBlocks request,
                         ByteSpan into, Done done)
    : Call(request),
      context_(context),
      job_(job),
      node_(node),
      fragment_(request.fragment),
      length_(request.length),
      done_(std::move(done)),
      landed_{.bytes = into} {
  context.links.Ask(node, *this);
}

CheckedRead::CheckedRead(Context& context, Job& job, NodeId node,
                         const wire::ReadSelection& request, Done done)
    : Call(request),
      context_(context),
      job_(job),
      node_(node),
      fragment_(request.fragment),
      done_(std::move(done)) {
  for (const wire::ReadSelection::Part& part : request.parts) length_ += part.to - part.from;
  context.links.Ask(node, *this);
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
  job_.NoteAnswer(node_, length_, answer);
  const Scratch landed = std::move(landed_);
  const Done done = std::move(done_);
  if (!Succeeded(answer)) return done(answer, {});
  if (!sums_.empty() && ChecksumsMatch(landed.bytes, {sums_.data(), sums_.size()})) {
    return done(answer, landed.bytes);
  }
  context_.links.Tell(node_, wire::CheckFragment{fragment_});
  done(Reply{wire::DataOutcome::kFailed, answer->from}, {});
}

}  // namespace sluice::transfer
