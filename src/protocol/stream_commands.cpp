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

Status CheckSameRanks(const std::string& group, std::uint32_t found, std::uint32_t now) {
  if (found == 0 || now == 0 || found == now) return {};
  return Fail(Code::kConflict,
              "group {} has gone from {} to {} ranks since this reader began; a job of the old "
              "size must stop, and one of the new size opens a new reader",
              Quoted(group), found, now);
}

}  // namespace sluice::core
