// One client's connection to the data port.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "port/crowd_meter.h"
#include "port/outlet.h"
#include "store/served.h"

namespace sluice::port {

// As in wire::DataReply.
struct ReplyTimes {
  Duration held{};
  Duration body{};
  Duration in_line{};
  bool large = false;
};

class DataConnection final : public io::Receiver,
                             public std::enable_shared_from_this<DataConnection> {
 public:
  // What the connections of one server share.
  struct Server {
    io::Loop& loop;
    store::Served& served;
    Receipt self;
    std::function<void()> on_transfer;             // One has begun to hold the store's memory.
    std::function<void(std::uint64_t key)> close;  // Destroys one.
    std::unique_ptr<io::ScratchPool> for_replies = served.TakeThreadScratch();
    std::unique_ptr<io::ScratchPool> for_arrivals = served.TakeThreadScratch();
    std::shared_ptr<const Bytes> notice{};
    mutable CrowdMeter crowd{};
    mutable std::map<std::string, Outlet> outlets{};  // By card. Peers on this host have their own.
  };

  DataConnection(const Server& server, std::uint64_t key, std::unique_ptr<io::Channel> channel)
      : server_(server), key_(key), channel_(std::move(channel)) {}

  void Start();

  // Whether the store's memory is waiting on the peer: for the rest of a body, or to take a reply.
  [[nodiscard]] bool Transferring() const { return arrival_ != nullptr || unsent_body_bytes_ > 0; }
  [[nodiscard]] bool HoldsScratch() const { return scratch_share_ > 0 && unsent_body_bytes_ > 0; }
  // For how many calls in a row, this one included, a transfer has not moved.
  [[nodiscard]] std::uint32_t CountStall();

 private:
  // A fragment whose body is on its way.
  struct Arrival {
    std::uint64_t request = 0;
    wire::StoreFragment what;
    store::FragmentIndex::Reservation reservation;
    Instant began;
    io::ScratchPool::Lease staged{};  // Where the body lands, if not in the reservation.
    std::shared_ptr<const PutId> trickle{};
  };
  struct WaitingRead {
    std::uint64_t request = 0;
    store::ReadService::Deferred read;
    Instant asked_at;
    Duration in_line;
  };
  class UnsentRead;

  io::Landing OnHead(ByteView head, std::size_t body_bytes) override;
  void OnBody() override;
  void OnClosed(const Error& /*why*/) override { Close(); }

  [[nodiscard]] io::Landing BeginStore(std::uint64_t request, const wire::StoreFragment& what);
  [[nodiscard]] wire::DataOutcome FinishStore(Arrival& arrival);
  void BeginRead(const wire::DataRequest& request, ByteView head);
  void WaitInLine(const wire::DataRequest& request, ByteView head, bool for_repair);
  void ReadFromStore(const wire::DataRequest& request, ByteView head, Duration in_line);
  [[nodiscard]] Outlet& outlet();
  [[nodiscard]] std::optional<std::uint8_t> StandInFor(const wire::DataRequest& request) const;
  void StandIn(const wire::DataRequest& request);
  void AskDirectory(std::uint64_t request, const wire::AskDirectory& what);
  // For a reply that another thread makes.
  [[nodiscard]] store::Served::OnBody AnswerLater(std::uint64_t request);
  void ResumeReads();
  void Answer(std::uint64_t request, store::ReadAnswer answer, std::uint32_t share,
              ReplyTimes times = {});
  void EndRead(std::uint32_t share, std::uint32_t body_bytes);
  void Reply(std::uint64_t request, wire::DataOutcome outcome, io::Frame frame = {},
             ReplyTimes times = {});
  void Send(const wire::DataReply& reply, io::Frame frame);
  void NoteSendProgress();
  [[nodiscard]] bool Flooding() const;
  // Nothing may touch the connection afterwards.
  void Close() { server_.close(key_); }

  const Server& server_;
  const std::uint64_t key_;
  Outlet* outlet_ = nullptr;
  std::unique_ptr<Arrival> arrival_;
  std::list<WaitingRead> waiting_;  // For this connection's share of scratch.
  std::uint32_t reads_ = 0;         // Asked for, and not yet sent.
  std::uint32_t scratch_share_ = 0;
  std::uint32_t unsent_body_bytes_ = 0;
  std::uint32_t stalls_ = 0;
  std::uint64_t last_received_ = 0;
  std::size_t last_unsent_ = 0;
  std::unique_ptr<io::Channel> channel_;  // Destroyed first, while its landing is still reserved.
};

}  // namespace sluice::port
