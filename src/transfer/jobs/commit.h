// The middle of a put, for whoever commits it: a client, or the gateway that was given a parcel.
#pragma once

#include "io/coroutine.h"
#include "transfer/jobs/transfer.h"
#include "wire/commands.h"

namespace sluice::transfer {

// Stores the job's bytes, and notes in `commit` what they were and which nodes have them.
inline io::Coroutine<Status> StoreFor(wire::Commit& commit, DataPath& path, PutJob job) {
  io::Signal<Result<StoredPut>> done;
  const auto transfer = path.Put(std::move(job), done.Setter());
  Result<StoredPut> stored = co_await done;
  if (!stored) co_return Fail(std::move(stored.error()));
  commit.contents = stored->digest;
  commit.placement = core::Pack(stored->placement);
  commit.receipts = std::move(stored->receipts);
  co_return Status();
}

}  // namespace sluice::transfer
