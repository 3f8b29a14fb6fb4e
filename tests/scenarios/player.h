// Plays the lines of a scenario on a rig. README.md lists the verbs.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "scenarios/line.h"
#include "scenarios/rig.h"

namespace sluice::test {

class Player {
 public:
  // What the line's caller would be told.
  std::string Play(Line& line);

 private:
  std::string Cluster(Line& line);
  std::string Node(Line& line);
  std::string Adopt(Line& line);
  std::string Writer(Line& line);
  std::string Declare(Line& line);
  std::string Put(Line& line);
  std::string Write(Line& line);
  std::string Open(Line& line);
  std::string Next(Line& line);
  std::string Await(Line& line);
  std::string Unpin(Line& line);
  std::string Resume(Line& line);
  std::string Release(Line& line);
  std::string Retire(Line& line);
  std::string Close(Line& line);
  std::string Abort(Line& line);
  std::string Rewind(Line& line);
  std::string Kill(Line& line);
  std::string Advance(Line& line);
  std::string Again(Line& line);
  std::string Show(Line& line);

  // Keeps the command under the line's label, and applies it unless it is `delayed`.
  std::string Send(Line& line, core::Command command);
  std::string Tell(Line& line, core::StreamCommand::Action action);
  // The live session of the process that the line names.
  SessionId SessionOf(Line& line);
  core::Pin PinOf(Line& line);

  std::optional<Rig> rig_{std::in_place};
  std::map<std::string, core::Command> labelled_;
  std::map<std::pair<std::string, Rank>, core::SetWriter> writers_;
};

}  // namespace sluice::test
