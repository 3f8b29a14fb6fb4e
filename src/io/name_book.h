// What names have resolved to, for the whole process. A lookup may take longer than any caller
// waits for a connection, so its answer is kept for the next. Internal to this layer.
#pragma once

#include <functional>

#include "io/sockets.h"

namespace sluice::io {

// Calls `done` at once for a numeric address, or for a name that has resolved before, which it then
// looks up again for later callers. Otherwise it does so from another thread.
void ResolveInBackground(const Address& address, std::function<void(Endpoints)> done);

}  // namespace sluice::io
