#include "protocol/stream_commands.h"

#include "base/text.h"

namespace sluice::core {

Error Rewound(const std::string& name, Step first) {
  return {Code::kRewound,
          fmt::format("stream {} was rewound to step {}, and a new attempt has begun", Quoted(name),
                      first),
          first};
}

Error Forgotten(const std::string& name) {
  return {Code::kTooLarge,
          fmt::format("stream {} was forgotten after this handle had used it, and its name now "
                      "stands for a new stream; open a new writer or reader for that",
                      Quoted(name))};
}

}  // namespace sluice::core
