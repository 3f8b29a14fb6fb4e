#include "core/budget/reckoning.h"

#include <utility>

#include "core/budget/backlog_loan.h"
#include "core/budget/pools.h"
#include "core/records/metadata.h"
#include "core/windows/promise.h"

namespace sluice::core {
namespace {

void ListIf(bool listed, std::set<Generation>& list, Generation generation) {
  if (listed) {
    list.insert(generation);
  } else {
    list.erase(generation);
  }
}

}  // namespace

void ReckonStep(State& state, StagedStep& staged) {
  ReckonPromise(state, staged);
  if (staged.lasting() && !staged.storage.lost && staged.flash.all_synced())
    staged.flash.NoteWhole();
  const std::uint64_t before = std::exchange(staged.metadata.own, MetadataOf(staged));
  state.metadata_bytes += staged.metadata.own - before;
  ReckonSettled(state, staged);
  if (staged.complete()) {
    state.streams.at(staged.stream).steps.unfinished.erase(staged.step);
    staged.metadata.short_of.reset();
  }
  if (staged.lasting() && staged.flash.lasting_from == 0)
    staged.flash.lasting_from = state.disk_due = state.index;
  ListIf(staged.metadata.short_of.has_value(), state.short_of_metadata, staged.generation);
}

void ReckonPromise(State& state, StagedStep& staged) {
  const std::uint64_t reserved = staged.complete() ? 0 : staged.room.reservation.value_or(0);
  state.promised_bytes -= staged.room.promised_bytes;
  staged.room.promised_bytes = RoomToFill(staged, reserved);
  state.promised_bytes += staged.room.promised_bytes;
  if (Outgrown(staged)) state.changes->room = true;
  if (reserved == 0 && !staged.suspended()) state.PromiseMetadata(staged, 0);
}

void LetGoOfMetadata(State& state, StagedStep& staged) {
  LeaveTiling(state, staged);
  LetGoOfDeclaration(state, staged.pooled_as());
  state.metadata_bytes -= staged.metadata.own + staged.metadata.puts;
}

void ForgetRemembered(State& state, Generation generation) {
  StagedStep& staged = state.remembered.at(generation);
  state.streams.at(staged.stream).steps.remembered.erase(staged.step);
  LetGoOfMetadata(state, staged);
  state.remembered.erase(generation);
}

}  // namespace sluice::core
