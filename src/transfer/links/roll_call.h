// Pings suspect nodes, for a put that cannot do without them.
#pragma once

#include <deque>

#include "transfer/links/links.h"

namespace sluice::transfer {

class RollCall {
 public:
  // `on_news` is called soon after any node answers, and once all have answered or failed. It must
  // not destroy this.
  RollCall(io::Loop& loop, Links& links, std::span<const NodeId> nodes, io::Task on_news);

  [[nodiscard]] bool finished() const { return awaited_ == 0; }

 private:
  struct Ping final : Call {
    explicit Ping(RollCall& owner) : Call(wire::DataPing{}), roll_call(owner) {}
    void OnAnswer(const Answer& answer) override;

    RollCall& roll_call;
  };

  io::Loop& loop_;
  io::Task on_news_;
  std::deque<Ping> pings_;
  std::size_t awaited_ = 0;
  io::Lifetime lifetime_;
};

}  // namespace sluice::transfer
