// The connection to one node's data port, and the requests that await its replies.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "io/loop.h"
#include "wire/data_messages.h"
#include "wire/handshake.h"

namespace sluice::transfer {

class Link;

using Request = decltype(wire::DataRequest::what);
using Answer = std::optional<wire::DataReply>;  // Empty: the node was not reached.

constexpr bool Succeeded(const Answer& answer) {
  return answer && answer->outcome == wire::DataOutcome::kDone;
}

// One request. Once it is answered or destroyed, the link no longer touches the memory it named.
class Call {
 public:
  Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  virtual ~Call();

 private:
  friend Link;

  // Asked for again whenever the connection is replaced, so a body need not be kept once sent.
  virtual io::Frame MakeFrame(std::uint64_t id) = 0;
  // Whether the answer is expected to take long, and nothing depends on this node giving it.
  [[nodiscard]] virtual bool Unhurried() const { return false; }
  virtual io::Landing Land(std::size_t /*body_bytes*/) { return {}; }
  // May destroy this call and others, and make new ones. Never called from inside Ask.
  virtual void OnAnswer(const Answer& answer) = 0;

  Link* link_ = nullptr;
  std::uint64_t id_ = 0;
};

// Dials when there is something to send. It keeps no time: Links decides when to give up.
class Link final : io::Receiver {
 public:
  class Observer {
   public:
    virtual void OnReply(NodeId node) = 0;
    // Comes before the link's calls learn of it.
    virtual void OnFailure(NodeId node, const std::string& why) = 0;

   protected:
    ~Observer() = default;
  };

  Link(io::Loop& loop, const wire::Credentials& credentials, Observer& observer, NodeId node,
       Address address);

  void Ask(Call& call);
  // For a request whose answer does not matter.
  void Tell(Request request);

  // Destroys the connection. Unanswered calls go again on a new one.
  void Disconnect();
  void MoveTo(Address address);
  // Destroys the connection, and answers every call as not reached.
  void GiveUp(const std::string& why);

  [[nodiscard]] bool busy() const { return !sent_.empty() || !waiting_.empty(); }
  [[nodiscard]] bool Unhurried() const;
  // How long the last reply stood in queues on its way here.
  [[nodiscard]] Duration return_delay() const { return return_delay_; }
  // Whether the peer has sent anything, or drained a backlog, since this was last asked.
  [[nodiscard]] bool Progressed();

 private:
  friend Call;

  struct Entry {
    Call* call = nullptr;  // Null: nobody wants the answer.
    std::weak_ptr<const void> unsent_body{};
    bool saw_close = false;
  };
  using Entries = std::map<std::uint64_t, Entry>;  // By request id.

  io::Landing OnHead(ByteView head, std::size_t body_bytes) override;
  void OnBody() override;
  void OnClosed(const Error& why) override;

  io::Channel& Connection();
  void SendWaiting();
  void Deliver(const wire::DataReply& reply);
  void TimeReturn(std::uint32_t sent_at);
  void Cancel(std::uint64_t id);
  void DropConnection();

  io::Loop& loop_;
  const wire::Credentials& credentials_;
  Observer& observer_;
  NodeId node_;
  Address address_;

  std::unique_ptr<io::Channel> channel_;
  std::uint64_t next_id_ = 1;
  Entries waiting_;
  Entries sent_;
  Entries failed_;  // About to be told so.
  Answer landing_;  // Its body is arriving.
  std::uint64_t seen_received_bytes_ = 0;
  std::size_t seen_unsent_bytes_ = 0;
  std::optional<std::uint32_t> least_lag_;  // Of our stamps behind the node's, on this connection.
  Instant last_reply_at_;
  Duration return_delay_{};
  io::Lifetime lifetime_;
};

}  // namespace sluice::transfer
