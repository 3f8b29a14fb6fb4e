#include "io/name_book.h"

#include <unistd.h>

#include <atomic>
#include <map>
#include <mutex>

#include "io/shortage.h"
#include "io/threads.h"

namespace sluice::io {
namespace {

constexpr Duration kNameStaysFresh = 1s;

Endpoints AtPort(Endpoints found, std::uint16_t port) {
  if (!found) return found;
  for (Endpoint& endpoint : *found) endpoint.SetPort(port);
  return found;
}

class NameBook {
 public:
  // It is never destroyed, since lookups may outlast the program. A child that was forked has none
  // of their threads, and begins its own.
  static NameBook& OfProcess() {
    static std::atomic<NameBook*> shared;
    NameBook* book = shared;
    if (book != nullptr && book->pid_ == ::getpid()) return *book;
    auto own = std::make_unique<NameBook>();
    return shared.compare_exchange_strong(book, own.get()) ? *own.release() : *book;
  }

  void Find(const Address& address, std::function<void(Endpoints)> done) {
    std::unique_lock lock(mutex_);
    Entry& entry = entries_[address.host];
    if (!entry.under_way &&
        (!entry.found || std::chrono::steady_clock::now() - entry.answered_at >= kNameStaysFresh)) {
      const Status started = Thread::StartDetached([this, name = address.host] { Consult(name); });
      entry.under_way = started.has_value();
      if (!started && !entry.found) {
        entry.found =
            Fail(Code::kUnavailable, "cannot resolve the name: {}", started.error().message);
      }
    }
    if (entry.under_way && !entry.found) {
      entry.waiting.emplace_back(address.port, std::move(done));
      return;
    }
    Endpoints found = AtPort(entry.found, address.port);
    lock.unlock();
    done(std::move(found));
  }

 private:
  struct Entry {
    Endpoints found = Fail(Error{});  // The last success, if there was one.
    Instant answered_at;
    bool under_way = false;
    std::vector<std::pair<std::uint16_t, std::function<void(Endpoints)>>> waiting;
  };

  void Consult(const std::string& name) {
    Endpoints found = Fail(Error{Code::kUnavailable, "out of memory"});
    Survive([&] { found = Resolve({name, 0}); });
    std::unique_lock lock(mutex_);
    Entry& entry = entries_.at(name);
    entry.under_way = false;
    entry.answered_at = std::chrono::steady_clock::now();
    if (found) entry.found = found;
    const auto waiting = std::exchange(entry.waiting, {});
    lock.unlock();
    for (const auto& [port, done] : waiting) done(AtPort(found, port));
  }

  const pid_t pid_ = ::getpid();
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace

void ResolveInBackground(const Address& address, std::function<void(Endpoints)> done) {
  if (Endpoints numeric = ParseNumeric(address)) return done(std::move(numeric));
  NameBook::OfProcess().Find(address, std::move(done));
}

}  // namespace sluice::io
