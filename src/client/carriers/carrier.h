// Moves the bytes of puts and gets whose every choice has been made. Waiting for room, planning and
// trying again are its callers' work. See journal/layers-of-the-client.md.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "client/waiting/steps.h"
#include "client/waiting/tries.h"
#include "transfer/jobs/transfer.h"
#include "wire/commands.h"

namespace sluice::client {

// One try of a put whose step has room. Its commit names its writer, whoever carries it.
struct PreparedPut {
  const std::string& stream;
  core::Epoch epoch = 0;
  std::optional<core::Life> life{};
  wire::Commit& commit;  // The carrier adds what the bytes were, and where they are.
  std::optional<transfer::PutJob> job{};  // Unless it has no bytes to store.
  bool repeat_only = false;               // Then the job's bytes are only hashed.
  // Is told how storing has ended, even with no job. Unless that and this both succeed, nothing is
  // committed. It may be told again, and before there is a placement, if a neighbour is to store.
  std::function<Status(const Status& stored)> on_stored{};
  // The ledger wants the layout's body, or a check of index lists. This changes `commit` to suit.
  std::function<Steps<void>(const wire::Outcome& asked)> amend{};
  bool may_have_company = false;  // It may carry its neighbours' puts, or be carried.
};

// One try of several small puts to a step that has room. Each member names its own writer, and its
// place in the job's bytes, so a carrier may join several batches into one.
struct PreparedBatch {
  const std::string& stream;
  core::Epoch epoch = 0;
  std::optional<core::Life> life{};
  wire::CommitBatch commit;               // The carrier adds the placement and the members.
  std::optional<transfer::PutJob> job{};  // Unless they have no bytes, or are taken for repeats.
  // Gives those that are still wanted once the bytes are stored, not condensed.
  std::function<std::vector<core::Member>()> members{};
};

// Destroying a call cancels it, and ends all use of the memory that its job names.
class Carrier {
 public:
  virtual ~Carrier() = default;

  // Stores the put and commits it. If that fails, it disowns what it has stored.
  virtual Steps<void> Put(Tries& tries, PreparedPut put) = 0;
  // The same for a batch. All its members are saved, except for those in the result.
  virtual Steps<std::vector<core::Unaccepted>> PutBatch(Tries& tries, PreparedBatch batch) = 0;
  // Gives up with kAlreadyFreed as soon as the step is found to have ended, and then advances
  // `index` to there. It could otherwise wait long for a silent node, whose fragments nobody can
  // use.
  virtual Steps<void> Get(Tries& tries, transfer::GetJob job, LogIndex& index) = 0;
};

}  // namespace sluice::client
