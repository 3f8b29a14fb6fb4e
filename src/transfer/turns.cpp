#include "transfer/turns.h"

#include "base/codec.h"

namespace sluice::transfer {
namespace {

// A stripe queues at this many nodes more than it needs, and leaves the slowest out.
constexpr std::size_t kSpareNodes = 2;

}  // namespace

Turns::Turns(Context& context, std::uint32_t fragment_bytes, io::Task on_answer)
    : context_(context), fragment_bytes_(fragment_bytes), on_answer_(std::move(on_answer)) {}

Turns::~Turns() {
  for (const Place& place : places_) context_.links.Tell(place.node, wire::WaiveTurn{});
}

void Turns::Queue(const Placer::Route& route, std::uint32_t width) {
  context_.window.NoteStripeQueued();
  queued_at_ = context_.loop.Now();

  std::vector<NodeId> nodes;
  for (const Place& place : places_) nodes.push_back(place.node);
  while (nodes.size() < width + kSpareNodes) {
    const std::optional<NodeId> node = context_.placer.Pick(route, nodes);
    if (!node) break;
    nodes.push_back(*node);
  }
  for (const NodeId node : std::span(nodes).subspan(places_.size())) {
    Place& place = places_.emplace_back(*this, node, nodes.size() > width);
    place.share = context_.window.TakePaced(0);
    context_.links.Ask(node, place);
  }
}

std::optional<NodeId> Turns::Take(std::span<const NodeId> stripe) {
  for (;;) {
    const auto place = std::ranges::find(places_, true, &Place::called);
    if (place == places_.end()) return std::nullopt;
    const NodeId node = place->node;
    places_.erase(place);
    if (!context_.placer.CanJoin(node, stripe)) continue;
    context_.window.NoteTurnAwaited(context_.loop.Now() - queued_at_);
    return node;
  }
}

io::Frame Turns::Place::MakeFrame(std::uint64_t id) {
  return {Encode(wire::DataRequest{id, wire::AwaitTurn{turns.fragment_bytes_}})};
}

// A node that was not reached is now suspect, so Take passes it over.
void Turns::Place::OnAnswer(const Answer& /*answer*/) {
  called = true;
  share = {};
  turns.on_answer_();
}

}  // namespace sluice::transfer
