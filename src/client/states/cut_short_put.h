// What a writer's last put had stored when its timeout ended it. A repeat goes on from there.
#pragma once

#include <memory>

#include "client/waiting/tries.h"
#include "transfer/jobs/transfer.h"
#include "wire/commands.h"

namespace sluice::client {

class CutShortPut {
 public:
  // Has the job go on with the last one, if that was of its step and layout, and be kept in its
  // turn. The commit then dates from when its first bytes were granted room.
  void Attach(transfer::PutJob& job, wire::Commit& commit, const Tries& tries, io::Loop& loop,
              const io::Lifetime& session);

 private:
  struct Kept;

  std::weak_ptr<Kept> kept_;  // The loop owns it, since a writer may end on any thread.
};

}  // namespace sluice::client
