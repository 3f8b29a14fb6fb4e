#include "core/records/ending.h"

namespace sluice::core {

void Ending::OnStepDeclared(LogIndex now) {
  if (state == State::kClosed) reopened_at = now;
  Open();
}

void Ending::OnWriterOpened(Token writer, LogIndex now, bool tentative) {
  if (state == State::kClosed) {
    state = State::kTentative;
    reopened_at = now;
  }
  if (state != State::kTentative && reopeners.empty()) return;
  reopeners.insert(writer);
  if (!tentative) OnWriterConfirmed(writer);
}

void Ending::OnWriterConfirmed(Token writer) {
  if (IsTentative(writer)) state = State::kReopened;
}

void Ending::OnWriterClosed() {
  if (state == State::kOpen) state = State::kClosing;
}

bool Ending::OnWriterLeft(Token writer) {
  if (reopeners.erase(writer) == 0 || !reopeners.empty()) return false;
  state = State::kOpen;
  return true;
}

void Ending::Close() {
  state = State::kClosed;
  reopeners.clear();
}

void Ending::StopCountingReopeners() {
  if (state == State::kTentative) state = State::kReopened;
  reopeners.clear();
}

void Ending::ForgetWriters() {
  if (state != State::kClosed) Open();
}

void Ending::Open() {
  state = State::kOpen;
  reopeners.clear();
}

}  // namespace sluice::core
