#include "node/leader/logged_bodies.h"

namespace sluice::node {

void LoggedBodies::Trim(Bytes& batch, LogIndex index) {
  std::erase_if(unapplied_, [this](const auto& body) { return body.second <= state_.index; });
  Result<core::Batch> decoded = Decode<core::Batch>(batch);
  if (!decoded) return;
  bool trimmed = false;
  for (core::Command& command : decoded->commands) {
    auto* const of_stream = std::get_if<core::StreamCommand>(&command);
    auto* const declare = of_stream ? std::get_if<core::Declare>(&of_stream->action) : nullptr;
    if (declare == nullptr || !declare->declaration || !declare->declaration->body) continue;
    auto& [digest, body] = *declare->declaration;
    if (!state_.declarations.contains(digest) && unapplied_.emplace(digest, index).second) continue;
    body.reset();
    trimmed = true;
  }
  if (trimmed) batch = Encode(*decoded);
}

}  // namespace sluice::node
