// Tries a get until it has its bytes, or knows why it cannot.
#pragma once

#include "client/carriers/carrier.h"
#include "client/gateway/liaison.h"

namespace sluice::client {

// Runs the job that `prepare` makes, and a fresh one if that fails. `prepare` asks the ledger as
// of `index`, which this advances. `follow` runs beside each job.
Steps<void> Fetch(Liaison& liaison, Carrier& carrier, Tries& tries, const std::string& stream,
                  std::string_view group, LogIndex& index,
                  std::function<Steps<transfer::GetJob>()> prepare,
                  std::function<Steps<void>(transfer::Whereabouts&)> follow = {});

}  // namespace sluice::client
