#include "port/data_server.h"

#include <map>

#include "port/data_connection.h"

namespace sluice::port {
namespace {

// A stalled peer holds memory that the ledger counts as free, or scratch that others need. Stalls
// are counted in sweeps, so that a pause of this process is not blamed on its peers.
constexpr Duration kSweepInterval = 250ms;
constexpr std::uint32_t kSweepsIfOthersWait = 1s / kSweepInterval;
constexpr std::uint32_t kSweepsAtMost = 30s / kSweepInterval;

class SweepingServer final : public DataServer {
 public:
  SweepingServer(io::Loop& loop, store::Store& store, Receipt self)
      : shared_{loop, store.served(), self, [this] { ScheduleSweep(); },
                [this](std::uint64_t key) { connections_.erase(key); }} {}

  void Serve(std::unique_ptr<io::Channel> channel) override {
    const auto connection =
        std::make_shared<DataConnection>(shared_, ++last_key_, std::move(channel));
    connections_.emplace(last_key_, connection);
    connection->Start();
  }

  void SetNotice(std::shared_ptr<const Bytes> notice) override {
    shared_.notice = std::move(notice);
  }

 private:
  void ScheduleSweep() {
    if (std::exchange(sweep_scheduled_, true)) return;
    shared_.loop.After(kSweepInterval, lifetime_.Guard([this] { Sweep(); }));
  }

  void Sweep() {
    sweep_scheduled_ = false;
    const std::uint64_t refusals = shared_.served.index.refusals();
    const bool short_of_room = std::exchange(last_refusals_, refusals) != refusals;
    const bool short_of_scratch = shared_.served.reads.ShortOfScratch();
    std::erase_if(connections_, [&](const auto& entry) {
      DataConnection& connection = *entry.second;
      const bool others_wait = short_of_room || (short_of_scratch && connection.HoldsScratch());
      if (connection.CountStall() > (others_wait ? kSweepsIfOthersWait : kSweepsAtMost))
        return true;
      if (connection.Transferring()) ScheduleSweep();
      return false;
    });
  }

  DataConnection::Server shared_;
  std::map<std::uint64_t, std::shared_ptr<DataConnection>> connections_;
  std::uint64_t last_key_ = 0;
  std::uint64_t last_refusals_ = 0;
  bool sweep_scheduled_ = false;
  io::Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<DataServer> DataServer::Create(io::Loop& loop, store::Store& store, Receipt self) {
  return std::make_unique<SweepingServer>(loop, store, self);
}

}  // namespace sluice::port
