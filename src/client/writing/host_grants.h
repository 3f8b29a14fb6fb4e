// One rank of a crowded host asks for a step's room, and the others go by its grant.
// See journal/one-request-for-room.md.
//
// A grant decides nothing: the ledger judges each commit as it would without one. So the worst that
// a stale or misplaced one can do is to waste a try, and later tries ask for themselves.
#pragma once

#include <memory>
#include <optional>

#include "client/waiting/alarm.h"
#include "io/coroutine.h"
#include "wire/handshake.h"
#include "wire/put_messages.h"

namespace sluice::client {

class HostGrants {
  struct Notice;
  struct Post;
  struct Memory;

 public:
  // No put waits longer for a neighbour.
  static constexpr Duration kPatience = 200ms;

  // One put's part in it. A `view` is what the client knows of the cluster: see GatewayLink.
  class Claim {
   public:
    // The request must name its declaration.
    Claim(HostGrants& grants, const wire::Begin& begin);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    // A neighbour's grant, or none if the put is to ask.
    io::Coroutine<std::optional<wire::Grant>> Await(std::uint64_t view);
    // Then its neighbours wait until it shares the answer, or is destroyed.
    [[nodiscard]] bool asks_for_host() const { return asks_; }
    void Share(std::optional<wire::Grant> grant, std::uint64_t view);

   private:
    [[nodiscard]] std::optional<Notice> Look() const;

    HostGrants& grants_;
    Digest key_;
    Post& post_;
    bool asks_ = false;
  };

  HostGrants(io::Loop& loop, const wire::Credentials& credentials);

 private:
  io::Loop& loop_;
  Alarm rung_;
  std::unique_ptr<io::Neighbours> neighbours_;
  Memory& memory_;
};

}  // namespace sluice::client
