// One read from one node, with its checksums verified. If the node is crowded with readers of the
// same bytes, it goes through a stand-in, and back to the node after any trouble there.
#pragma once

#include <functional>

#include "transfer/stripes/context.h"
#include "transfer/stripes/encoder.h"

namespace sluice::transfer {

class CheckedRead final : Call {
 public:
  // Bytes that fail their checksums count as kFailed, and the node is told to check its copy. The
  // view lasts for the callback, which may destroy this.
  using Done = std::function<void(const Answer&, ByteView)>;

  // Receives into `into` unless that is empty. It then holds anything at all after a failure.
  CheckedRead(Context& context, Job& job, NodeId node, wire::ReadBlocks request, ByteSpan into,
              Done done);
  CheckedRead(Context& context, Job& job, NodeId node, const wire::ReadSelection& request,
              Done done);
  CheckedRead(Context& context, Job& job, NodeId node, const wire::RebuildFragment& request,
              ByteSpan into, Done done);

  // Called if the fragment's own node loses its good standing meanwhile. It may destroy this.
  std::function<void()> on_shunned;

 private:
  void OnShunned() override;
  void OnMoved() override { job_.NoteMoved(); }
  Payload MakePayload() override;
  io::Landing Land(std::size_t body_bytes) override;
  void OnAnswer(const Answer& answer) override;

  void ReturnToHolder();
  void Ask(NodeId node, wire::Routing routing);
  [[nodiscard]] std::optional<NodeId> FindStandIn(std::uint8_t number) const;

  Context& context_;
  Job& job_;
  NodeId holder_;
  NodeId node_ = kNoNode;  // That is being asked.
  FragmentId fragment_;
  std::size_t length_ = 0;
  Done done_;
  Scratch landed_;
  Checksums sums_;  // Empty until a body of the right size arrives.
};

}  // namespace sluice::transfer
