// Whether a stream is closed, and what would close it.
//
// | State     | On                       | Becomes   |
// |-----------|--------------------------|-----------|
// | any       | Close                    | kClosed   |
// | any       | A new step, or a rewind  | kOpen     |
// | kOpen     | A writer closes          | kClosing  |
// | kClosed   | A writer opens           | kReopened |
// | kReopened | The last reopener leaves | kClosed   |
//
// Outside kOpen, the last of the participants to close makes a Close.
#pragma once

#include <set>

#include "migration/v2/protocol/terms.h"

namespace sluice::migration::v2 {

struct Ending {
  enum class State : std::uint8_t {
    kOpen,
    kClosing,   // A writer has closed since the newest step was declared.
    kClosed,    // By CloseStream, or by all its writers.
    kReopened,  // Only by writers, which may just repeat a put, or whose opens may be withdrawn.
  };

  State state = State::kOpen;
  std::set<Token> reopeners{};  // In kReopened, and never empty there.
  LogIndex reopened_at = 0;     // An earlier Close that comes late does nothing.

  void OnStepDeclared(LogIndex now);
  void OnWriterOpened(Token writer, LogIndex now);
  void OnWriterClosed();
  // Whether it was the last reopener. The stream is then open, for the caller to close.
  bool OnWriterLeft(Token writer);
  void Close();
  // No writer's leaving closes the stream any more.
  void ForgetReopeners();
  void ForgetWriters();
  // For a new attempt, which no Close from before can reach.
  void Open();
};

}  // namespace sluice::migration::v2
