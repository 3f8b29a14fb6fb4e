// One put's places in the queues of crowded nodes.
//
// It queues at more nodes than a stripe needs, and each fragment goes to whichever calls first. So
// the links stay full without overflowing, and a slow node gets less. See store/turnstile.h.
#pragma once

#include <list>
#include <optional>

#include "transfer/context.h"

namespace sluice::transfer {

class Turns {
 public:
  // `on_answer` is called when Take or empty may have a new answer.
  Turns(Context& context, std::uint32_t fragment_bytes, io::Task on_answer);
  Turns(const Turns&) = delete;
  Turns& operator=(const Turns&) = delete;
  ~Turns();  // Gives up the places that are left.

  // For the next stripe. Places left over from the last one count.
  void Queue(const Placer::Route& route, std::uint32_t width);
  // A node whose turn has come, and that can join `stripe`. Send to it at once.
  [[nodiscard]] std::optional<NodeId> Take(std::span<const NodeId> stripe);

  [[nodiscard]] bool empty() const { return places_.empty(); }

 private:
  struct Place final : Call {
    Place(Turns& owner, NodeId at, bool spare) : turns(owner), node(at), dispensable(spare) {}

    io::Frame MakeFrame(std::uint64_t id) override;
    [[nodiscard]] bool Unhurried() const override { return dispensable; }
    void OnAnswer(const Answer& answer) override;

    Turns& turns;
    NodeId node;
    bool dispensable;
    Window::Share share;
    bool called = false;
  };

  Context& context_;
  std::uint32_t fragment_bytes_;
  io::Task on_answer_;
  std::list<Place> places_;
  Instant queued_at_;  // for this stripe
};

}  // namespace sluice::transfer
