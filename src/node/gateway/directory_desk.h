// Gives this node's parts of directories what they need of the ledger: see directory/messages.h.
#pragma once

#include <atomic>

#include "core/records/state.h"
#include "directory/host.h"
#include "node/self.h"
#include "store/store.h"

namespace sluice::node {

// Used on the control loop. The parts are made and searched on `loop`.
class DirectoryDesk {
 public:
  DirectoryDesk(const Self& self, const core::State& state, io::Loop& loop, store::Store& store);

  void Tick();

 private:
  using Located = std::function<void(Result<directory::ShareSources>)>;

  [[nodiscard]] std::uint64_t MostLoan() const;
  // On any thread.
  void BorrowFor(std::uint64_t bytes);
  void Locate(const directory::Subject& subject, std::uint32_t share, const Located& done,
              Duration waited);

  const Self& self_;
  const core::State& state_;
  io::Loop& loop_;
  store::Store& store_;
  std::atomic<std::uint64_t> left_by_ledger_ = 0;
  std::atomic<std::uint64_t> loan_bytes_ = 0;
  directory::Host host_;
  std::uint64_t map_version_ = 0;
};

}  // namespace sluice::node
