// Looks for a node that answers, among many that are silent, without asking anything of it.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "io/loop.h"
#include "wire/cluster_file.h"

namespace sluice::client {

class Scouts {
 public:
  // Calls the next few of the cluster's contacts, and gives up on the last few.
  void SendOut(io::Loop& loop, const wire::ClusterFile& cluster);
  void Recall() { scouts_.clear(); }
  [[nodiscard]] std::optional<Address> Answered() const;

 private:
  struct Scout final : io::Receiver {
    io::Landing OnHead(ByteView /*head*/, std::size_t /*body_bytes*/) override {
      answered = true;
      return {};
    }
    void OnClosed(const Error& /*why*/) override { channel.reset(); }

    Address address;
    std::unique_ptr<io::Channel> channel;
    bool answered = false;
  };

  std::list<Scout> scouts_;
  std::optional<NodeId> last_called_;
};

}  // namespace sluice::client
