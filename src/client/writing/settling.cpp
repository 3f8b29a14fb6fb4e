#include "client/writing/settling.h"

#include <algorithm>
#include <functional>

#include "client/writing/bundle.h"
#include "client/writing/put_buffer.h"
#include "io/shortage.h"

namespace sluice::client {
namespace {

void SettleSaved(WriterState& writer, const PutCall& call) {
  writer.highest_put = std::max(writer.highest_put.value_or(0), call.step);
  writer.withheld.reset();
  if (writer.unmade && writer.unmade->first <= call.step) writer.unmade.reset();
  if (call.bundle && writer.unsaved.HasFailures(call.step))
    writer.unsaved.NoteSaved(call.step, call.bundle->Places());
  FixedState& fixed = writer.fixed;
  if (call.seal) fixed.steps.NoteSealed(call.step);
  if (!call.fixed || !fixed.keeps) return;

  const FixedLoad& load = *call.fixed;
  if (!call.seal && !load.gift && load.cut.pieces.empty()) return;
  ++fixed.version;
  for (const std::shared_ptr<FixedPiece>& kept : load.cut.pieces) kept->saved = true;
  if (load.gift) {
    for (const std::shared_ptr<FixedPiece>& kept : load.gift->pieces)
      kept->saved = kept->saved || kept->is_shared;
    fixed.part.End(load.gift, Gift::Fate::kSaved);
  }
  if (!call.seal) {
    if (!load.cut.pieces.empty())
      fixed.steps.NoteSaved(call.step, load.cut.pieces, call.contents->packed.digest.low);
    fixed.steps.NoteDebt(call.step, load.debt);
  } else if (!fixed.counts) {  // Until then, each seal says what it lacks of the first step's part.
    fixed.part.Trim(call.step, std::bind_front(&FixedSteps::HasOpen, &fixed.steps));
  }
}

// `refusal` is null unless the call was refused.
void NoteOmitted(FixedSteps& steps, const PutCall& call,
                 const std::shared_ptr<const UnsavedPuts::Notice>& refusal) {
  const auto omit = [&](const Source& piece) {
    if (std::ranges::count(piece.box.count, 0) == 0)
      steps.NoteOmitted({call.step, piece.array, PlaceOf(piece), refusal});
  };
  if (call.fixed && call.fixed->gift) {
    for (const std::shared_ptr<FixedPiece>& kept : call.fixed->gift->pieces) omit(kept->piece);
  } else if (!call.fixed && (!call.schema || call.schema->has_fixed())) {
    for (const Source& piece : call.pieces) {
      if (!call.schema || IsFixed(*call.schema, piece.array)) omit(piece);
    }
  }
}

void SettleFailed(WriterState& writer, PutCall& call, const Error& error) {
  if (call.buffer && call.buffer->filled() && !call.contents) call.buffer->StandIn(call);
  // A step's end says nothing against the pieces, which the later steps need.
  const bool is_refused = IsRefusalForGood(error) && !IsStepOver(error);
  if (call.buffer) call.buffer->NoteFailed(/*may_succeed=*/!IsRefusalForGood(error));
  if (call.schema && !IsStepOver(error)) NoteUnmade(writer, call.step, call.schema);
  FixedState& fixed = writer.fixed;
  if (!fixed.keeps) return;
  if (is_refused && call.notice) {
    NoteOmitted(fixed.steps, call, call.notice->of_draft ? call.notice->of_draft : call.notice);
  } else if (!is_refused && !call.fixed) {
    NoteOmitted(fixed.steps, call, nullptr);
  }
  if (!call.fixed) return;

  const FixedLoad& load = *call.fixed;
  ++fixed.version;
  if (load.gift) fixed.part.End(load.gift, is_refused ? Gift::Fate::kRefused : Gift::Fate::kFailed);
  if (IsStepOver(error)) {
    fixed.steps.Close(call.step);
  } else if (call.offered && (call.seal || !load.cut.pieces.empty())) {
    fixed.steps.Doubt(call.step);
  }
}

}  // namespace

void Settle(WriterState& writer, PutCall& call, const Status& outcome) {
  if (call.settled) return;
  call.settled = outcome.has_value();
  outcome ? SettleSaved(writer, call) : SettleFailed(writer, call, outcome.error());
}

void NoteUnmade(WriterState& writer, Step step, std::shared_ptr<const Schema> schema) {
  if (step > writer.highest_put && (!writer.unmade || writer.unmade->first <= step))
    writer.unmade = {step, std::move(schema)};
}

Settlement::~Settlement() {
  if (is_done_) return;
  io::Survive([this] { Settle(writer_, call_, Fail(Error{Code::kCancelled, {}})); });
}

Status Settlement::With(Status outcome) {
  Settle(writer_, call_, outcome);
  is_done_ = true;
  return outcome;
}

}  // namespace sluice::client
