// The middle of a put, for whoever commits it: a client, or the gateway that was given a parcel.
#pragma once

#include "io/coroutine.h"
#include "transfer/jobs/transfer.h"
#include "wire/commands.h"

namespace sluice::transfer {

// Notes in `commit` what the bytes were and which nodes have them.
inline void NoteStored(wire::Commit& commit, StoredPut stored) {
  commit.contents = stored.digest;
  commit.placement = core::Pack(stored.placement);
  commit.receipts = std::move(stored.receipts);
}

// Stores the job's bytes, and does that.
inline io::Coroutine<Status> StoreFor(wire::Commit& commit, DataPath& path, PutJob job) {
  io::Signal<Result<StoredPut>> done;
  const auto transfer = path.Put(std::move(job), done.Setter());
  Result<StoredPut> stored = co_await done;
  if (!stored) co_return Fail(std::move(stored.error()));
  NoteStored(commit, *std::move(stored));
  co_return Status();
}

}  // namespace sluice::transfer
