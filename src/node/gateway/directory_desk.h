// Gives this node's parts of directories what they need of the ledger: see directory/messages.h.
#pragma once

#include "core/records/state.h"
#include "directory/host.h"
#include "node/self.h"
#include "store/served.h"

namespace sluice::node {

// Used on the control loop. The parts are made and searched on `loop`.
class DirectoryDesk {
 public:
  DirectoryDesk(const Self& self, const core::State& state, io::Loop& loop, store::Served& served);

  void Tick();

 private:
  using Located = std::function<void(Result<directory::ShareSources>)>;

  void Locate(const directory::Subject& subject, std::uint32_t share, const Located& done,
              Duration waited);

  const Self& self_;
  const core::State& state_;
  io::Loop& loop_;
  directory::Host host_;
  std::uint64_t map_version_ = 0;
};

}  // namespace sluice::node
