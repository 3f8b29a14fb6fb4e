// A put settles here, however it travelled: alone, in a batch or a bundle, or as a draft's add.
// Nothing else tells the writer's fixed arrays how one has ended.
#pragma once

#include "client/states/states.h"

namespace sluice::client {

// It does nothing to a call that has been settled as saved.
void Settle(WriterState& writer, PutCall& call, const Status& outcome);

// A put of the step has failed, perhaps before the cluster heard of the step.
void NoteUnmade(WriterState& writer, Step step, std::shared_ptr<const Schema> schema);

// Settles a call when its scope ends. One that has no outcome by then was cut short.
class Settlement {
 public:
  Settlement(WriterState& writer, PutCall& call) : writer_(writer), call_(call) {}
  Settlement(const Settlement&) = delete;
  Settlement& operator=(const Settlement&) = delete;
  ~Settlement();

  Status With(Status outcome);

 private:
  WriterState& writer_;
  PutCall& call_;
  bool is_done_ = false;
};

}  // namespace sluice::client
