#include "client/closed_clients.h"

#include <pthread.h>

#include <map>
#include <mutex>
#include <vector>

#include "client/driver.h"

namespace sluice::client {
namespace {

struct ClosedClients {
  // It is never destroyed, since a client may be closed as the process exits.
  static ClosedClients& OfThisProcess() {
    static ClosedClients* const all = new ClosedClients;
    static const int kRegistered = ::pthread_atfork(
        [] { all->mutex.lock(); }, [] { all->mutex.unlock(); }, [] { all->mutex.unlock(); });
    std::ignore = kRegistered;
    return *all;
  }

  std::mutex mutex;
  std::uint64_t count = 0;
  std::map<std::uint64_t, std::weak_ptr<Driver>> drivers;  // By the count before.
};

}  // namespace

std::uint64_t CountClosedClients() {
  ClosedClients& all = ClosedClients::OfThisProcess();
  const std::scoped_lock lock(all.mutex);
  return all.count;
}

void NoteClosed(const std::shared_ptr<Driver>& driver) {
  driver->Tell([](Session& session) { session.NoteClientClosed(); });
  ClosedClients& all = ClosedClients::OfThisProcess();
  const std::scoped_lock lock(all.mutex);
  std::erase_if(all.drivers, [](const auto& each) { return each.second.expired(); });
  all.drivers.emplace(all.count++, driver);
}

void EndWritersOfClosedClients(const Driver& heir, const std::string& stream, Rank participant) {
  if (heir.closed_before() == 0) return;
  std::vector<std::shared_ptr<Driver>> earlier;
  ClosedClients& all = ClosedClients::OfThisProcess();
  for (const std::scoped_lock lock(all.mutex); const auto& [number, driver] : all.drivers) {
    if (number < heir.closed_before()) earlier.push_back(driver.lock());
  }
  for (const std::shared_ptr<Driver>& driver : earlier) {
    if (!driver || driver->cluster_id() != heir.cluster_id()) continue;
    driver->Tell([=](Session& session) { session.AbandonIfUnused(stream, participant); });
  }
}

}  // namespace sluice::client
