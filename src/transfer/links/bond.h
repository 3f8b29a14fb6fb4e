// All the ways to one node's data port, used as one link. See journal/every-card.md.
//
// Each request takes the way whose card is emptiest. A way that breaks, or is silent while another
// answers, passes its requests to the rest, and is pinged until it works again. The observer hears
// of a failure only when no way is left.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/periods.h"
#include "transfer/links/channel_link.h"

namespace sluice::transfer {

// A node that is only waiting for its flash answers a ping at once.
inline constexpr Duration kPingAfter = 2 * kTickPeriod;
inline constexpr Duration kLinkPatience = kLeastSilence * 3 / 2;

// Its calls mean what Link's do.
class Bond {
 public:
  Bond(io::Loop& loop, const wire::Credentials& credentials, Link::Observer& observer,
       DuplexLoads& loads, NodeId node, const ClusterMap::Node& where);
  ~Bond();

  void Ask(Call& call);
  void Tell(Request request);
  void Connect();
  void Disconnect();
  void MoveTo(const ClusterMap::Node& where);
  void GiveUp(const std::string& why);
  void Shun();
  [[nodiscard]] bool busy() const;
  // It answers no call.
  Duration Listen(Duration awake);

  [[nodiscard]] std::size_t ways() const { return ways_; }

 private:
  struct Strand;

  [[nodiscard]] std::span<const std::unique_ptr<Strand>> strands() const;
  Strand& Choose(const CardLoads& loads, std::uint64_t bytes);
  void ProbeFailed();
  void Judge(Strand& strand, Duration awake, bool node_lives);
  [[nodiscard]] bool HasOtherThan(const Strand& strand) const;
  void OnReply(Strand& strand);
  void OnFailure(Strand& strand, const std::string& why);
  void ForgetFailures();

  io::Loop& loop_;
  const wire::Credentials& credentials_;
  Link::Observer& observer_;
  DuplexLoads& loads_;
  NodeId node_;
  // None is ever destroyed, since one may be in the middle of an answer. The first `ways_` count.
  std::vector<std::unique_ptr<Strand>> strands_;
  std::size_t ways_ = 0;
  std::size_t favourite_ = 0;  // Among equals. It differs between clients.
  bool replied_ = false;       // Since the last Listen.
  Duration silence_{};
};

}  // namespace sluice::transfer
