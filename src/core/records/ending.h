// Whether a stream is closed, and what would close it.
//
// | State      | On                                     | Becomes    |
// |------------|----------------------------------------|------------|
// | any        | Close                                  | kClosed    |
// | any        | A new step, or a rewind                | kOpen      |
// | kOpen      | A writer closes                        | kClosing   |
// | kClosed    | A writer opens, and will confirm that  | kTentative |
// | kClosed    | A writer opens                         | kReopened  |
// | kTentative | A reopener confirms, or a writer opens | kReopened  |
// | either     | The last reopener leaves               | kClosed    |
//
// Outside kOpen, the last of the participants to close makes a Close.
#pragma once

#include <set>

#include "protocol/terms.h"

namespace sluice::core {

struct Ending {
  enum class State : std::uint8_t {
    kOpen,
    kClosing,    // A writer has closed since the newest step was declared.
    kClosed,     // By CloseStream, or by all its writers.
    kReopened,   // Only by writers, which may just repeat a put, or whose opens may be withdrawn.
    kTentative,  // The same, by opens that may all have failed. The leader withdraws silent ones.
  };

  State state = State::kOpen;
  std::set<Token> reopeners{};  // In those two states, unless they are not counted.
  LogIndex reopened_at = 0;     // An earlier Close that comes late does nothing.

  [[nodiscard]] bool IsTentative(Token writer) const {
    return state == State::kTentative && reopeners.contains(writer);
  }
  // Every writer that is attached is taken for a reopener.
  [[nodiscard]] bool ReopenedByAll() const {
    return state == State::kReopened && reopeners.empty();
  }

  void OnStepDeclared(LogIndex now);
  void OnWriterOpened(Token writer, LogIndex now, bool tentative);
  void OnWriterConfirmed(Token writer);
  void OnWriterClosed();
  // Whether it was the last reopener. The stream is then open, for the caller to close.
  bool OnWriterLeft(Token writer);
  void Close();
  // To save their memory.
  void StopCountingReopeners();
  void ForgetWriters();
  // For a new attempt, which no Close from before can reach.
  void Open();
};

}  // namespace sluice::core
