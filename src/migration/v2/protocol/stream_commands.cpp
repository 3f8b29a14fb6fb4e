#include "migration/v2/protocol/stream_commands.h"

#include "base/text.h"

namespace sluice::migration::v2 {

Error Rewound(const std::string& name, Step first) {
  return {Code::kRewound,
          fmt::format("stream {} was rewound to step {}, and a new attempt has begun", Quoted(name),
                      first),
          first};
}

}  // namespace sluice::migration::v2
