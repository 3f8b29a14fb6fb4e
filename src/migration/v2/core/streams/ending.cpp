#include "migration/v2/core/streams/ending.h"

namespace sluice::migration::v2 {

void Ending::OnStepDeclared(LogIndex now) {
  if (state == State::kClosed) reopened_at = now;
  Open();
}

void Ending::OnWriterOpened(Token writer, LogIndex now) {
  if (state == State::kClosed) {
    state = State::kReopened;
    reopened_at = now;
  }
  if (state == State::kReopened) reopeners.insert(writer);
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

void Ending::ForgetReopeners() {
  if (state == State::kReopened) Open();
}

void Ending::ForgetWriters() {
  if (state != State::kClosed) Open();
}

void Ending::Open() {
  state = State::kOpen;
  reopeners.clear();
}

}  // namespace sluice::migration::v2
