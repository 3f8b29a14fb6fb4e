// Carries each put and get by itself, over the session's own data path and gateway.
#pragma once

#include "client/carriers/carrier.h"
#include "client/gateway/liaison.h"

namespace sluice::client {

class DirectCarrier final : public Carrier {
 public:
  explicit DirectCarrier(Liaison& liaison) : liaison_(liaison) {}

  Steps<void> Put(Tries& tries, PreparedPut put) override;
  Steps<std::vector<core::Unaccepted>> PutBatch(Tries& tries, PreparedBatch batch) override;
  Steps<void> Get(Tries& tries, transfer::GetJob job, LogIndex& index) override;
  // The rest of Put, once storing has ended so.
  Steps<void> Conclude(Tries& tries, PreparedPut put, Status outcome);

 private:
  Steps<void> Commit(Tries& tries, PreparedPut& put);
  // Asks the ledger after each of the `absences`, until it says that the step has ended.
  Steps<void> AwaitEnd(Tries& tries, Generation generation, io::Signal<bool>& absences,
                       LogIndex& index);

  Liaison& liaison_;
};

}  // namespace sluice::client
