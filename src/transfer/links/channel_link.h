// A link over one channel to a node's data port.
#pragma once

#include <map>

#include "io/silence.h"
#include "transfer/flow/card_loads.h"
#include "transfer/links/link.h"
#include "wire/handshake.h"

namespace sluice::transfer {

class ChannelLink final : public Link, io::Receiver {
 public:
  ChannelLink(io::Loop& loop, const wire::Credentials& credentials, Observer& observer, NodeId node,
              io::Way way);

  void Ask(Call& call) override { Ask(call, {}); }
  // It holds the load for as long as the request may be on its way.
  void Ask(Call& call, CardLoads::Load load);
  void Tell(Request request) override;
  void Connect() override { Connection(); }
  void Disconnect() override;
  void MoveTo(io::Way way) override;
  void GiveUp(const std::string& why) override;
  void Shun() override;
  [[nodiscard]] bool busy() const override { return !sent_.empty() || !waiting_.empty(); }
  Duration Listen(Duration awake) override;

  [[nodiscard]] const io::Way& way() const { return way_; }
  [[nodiscard]] std::size_t unanswered() const { return sent_.size() + waiting_.size(); }

  // GiveUp in its parts. After Abandon, each call is either taken, to be asked elsewhere, or
  // failed.
  void Abandon();
  [[nodiscard]] Call* TakeAbandoned();
  void FailAbandoned();

 private:
  struct Entry {
    Call* call = nullptr;  // Null: nobody wants the answer.
    CardLoads::Load load{};
    std::weak_ptr<const void> unsent_body{};
    std::optional<Instant> sent_at{};
    bool awaited_connection = false;
    bool follows = false;  // Others were unanswered when it was sent.
    std::optional<Instant> reply_began{};
    bool saw_close = false;
    std::uint64_t ends_at = 0;  // In `pushed_bytes_`.
  };
  using Entries = std::map<std::uint64_t, Entry>;  // By request id.

  io::Landing OnHead(ByteView head, std::size_t body_bytes) override;
  void OnBody() override;
  void OnClosed(const Error& why) override;
  void Cancel(std::uint64_t id) override;

  io::Channel& Connection();
  void SendWaiting();
  [[nodiscard]] std::optional<RoundTrip> RoundTripOf(const Entry& entry,
                                                     const wire::DataReply& reply);
  void Deliver(const wire::DataReply& reply);
  void DropConnection();
  // The first request whose bytes, or whose answer's, have come further since the last look.
  [[nodiscard]] Entries::iterator FirstLeaving();
  [[nodiscard]] Entries::iterator FirstLanding();

  io::Loop& loop_;
  const wire::Credentials& credentials_;
  Observer& observer_;
  NodeId node_;
  io::Way way_;

  std::unique_ptr<io::Channel> channel_;
  bool unnoted_ = false;  // It was dialled by name, and the address book has yet to hear where to.
  std::uint64_t next_id_ = 1;
  std::uint64_t ping_id_ = 0;  // Of the last one that was told.
  Entries waiting_;
  Entries sent_;
  Entries failed_;                          // About to be told so.
  std::optional<wire::DataReply> landing_;  // Its body is arriving.
  io::Silence silence_;
  io::Excuse excuse_;
  std::uint64_t pushed_bytes_ = 0;     // Of all bodies ever sent,
  std::uint64_t delivered_bytes_ = 0;  // and those known to have arrived, or given up.
  bool had_backlog_ = false;           // At the last look,
  std::uint64_t received_bytes_ = 0;   // as is this.
  std::uint64_t losses_ = 0;           // Of the channel, at its last large answer.
  std::optional<bool> on_this_host_;   // Known from the connection's first reply on.
  io::Lifetime lifetime_;
};

}  // namespace sluice::transfer
