// The port through which fragments are stored on one node and read from it. Nothing above it knows
// of connections or frames, so this is where another transport would go.
#pragma once

#include <memory>
#include <optional>

#include "io/loop.h"
#include "io/ways.h"
#include "transfer/flow/address_book.h"
#include "transfer/flow/answer.h"
#include "wire/data_messages.h"

namespace sluice::transfer {

class Link;

using Request = wire::DataRequest::What;

// The bytes of a fragment. The fields are as in io::Frame.
struct Payload {
  boost::container::small_vector<ByteView, 2> spans{};
  std::shared_ptr<const void> owner{};
  bool lendable = false;
};

// One request. Once it is answered or destroyed, the link no longer touches the memory it named.
class Call {
 public:
  explicit Call(Request request) : request_{.what = std::move(request)} {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  virtual ~Call() { Withdraw(); }

  // What goes with the request. It is asked for each time that is sent, so it need not be kept.
  [[nodiscard]] virtual Payload MakePayload() { return {}; }
  // Where the bytes that come with the answer go.
  [[nodiscard]] virtual io::Landing Land(std::size_t /*bytes*/) { return {}; }
  // May destroy this call and others, and make new ones. Never called from inside Ask.
  virtual void OnAnswer(const Answer& answer) = 0;

  // The node has been found slow, and another might answer sooner. It may do all that OnAnswer may.
  virtual void OnShunned() {}
  // Its bytes, or those that it waits behind, have come further. It may destroy and ask nothing.
  virtual void OnMoved() {}

  // It will not be answered, and may be asked again.
  void Withdraw();
  // For the next time that it is asked.
  void Route(wire::Routing routing) { request_.routing = routing; }
  // For MakePayload.
  void Report(std::optional<wire::WayBack> way_back) { request_.way_back = way_back; }
  [[nodiscard]] const Request& request() const { return request_.what; }

 private:
  friend Link;

  wire::DataRequest request_;
  Link* link_ = nullptr;
};

// Connects when there is something to send. It keeps no time: Links decides when to give up.
class Link {
 public:
  class Observer {
   public:
    virtual void OnReply(NodeId node) = 0;
    // Comes before the link's calls learn of it.
    virtual void OnFailure(NodeId node, const std::string& why) = 0;
    [[nodiscard]] virtual AddressBook addresses() const { return {}; }

   protected:
    ~Observer() = default;
  };

  virtual ~Link() = default;

  virtual void Ask(Call& call) = 0;
  // For a request whose answer does not matter.
  virtual void Tell(Request request) = 0;

  // Makes the connection, if there is none, ahead of any request.
  virtual void Connect() = 0;
  // Ends the connection. Unanswered calls go again on a new one.
  virtual void Disconnect() = 0;
  virtual void MoveTo(io::Way way) = 0;
  // Ends the connection, and answers every call as not reached.
  virtual void GiveUp(const std::string& why) = 0;
  // Tells every call that the node has been found slow.
  virtual void Shun() = 0;

  [[nodiscard]] virtual bool busy() const = 0;
  // How long the node has shown no life while it owed an answer. `awake` is as for io::Silence.
  virtual Duration Listen(Duration awake) = 0;

 protected:
  // A call is this link's from Adopt until Release, or until the link hears Cancel.
  void Adopt(Call& call, std::uint64_t id) {
    Check(std::exchange(call.link_, this) == nullptr, "a call is with one node at a time");
    call.request_.id = id;
  }
  static void Release(Call& call) { call.link_ = nullptr; }
  static const wire::DataRequest& RequestOf(const Call& call) { return call.request_; }

 private:
  friend Call;

  virtual void Cancel(std::uint64_t id) = 0;
};

inline void Call::Withdraw() {
  if (link_ != nullptr) std::exchange(link_, nullptr)->Cancel(request_.id);
}

}  // namespace sluice::transfer
