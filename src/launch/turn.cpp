#include "launch/turn.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/text.h"
#include "launch/readiness.h"

namespace sluice::launch {
namespace {

Result<io::Descriptor> TryLock(const std::filesystem::path& folder, int how) {
  io::Descriptor lock(::open((folder / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), how | LOCK_NB) == 0 || errno != EWOULDBLOCK) return lock;
  return Fail(Code::kUnavailable, "another sluice command is still at work in {}",
              Quoted(folder.native()));
}

}  // namespace

Result<io::Descriptor> TakeTurn(const std::filesystem::path& folder, Duration timeout) {
  io::Descriptor turn;
  const auto attempt = [&] {
    return TryLock(folder, LOCK_EX).map([&](io::Descriptor lock) { turn = std::move(lock); });
  };
  return Retry(duration_cast<Timeout>(timeout), attempt).map([&] { return std::move(turn); });
}

Result<io::Descriptor> ShareTurn(const std::filesystem::path& folder) {
  return TryLock(folder, LOCK_SH);
}

}  // namespace sluice::launch
