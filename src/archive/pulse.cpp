#include "archive/pulse.h"

namespace sluice::archive {
namespace {

constexpr Timeout kPeriod = Pulse::kFillTimeout / 10;

}  // namespace

Pulse::Beat::Beat(Pulse& pulse, const std::string& stream, core::Epoch epoch,
                  wire::ContinueImport command)
    : pulse_(pulse) {
  const std::scoped_lock lock(pulse.mutex_);
  place_ = pulse.signs_.insert(pulse.signs_.end(), {stream, epoch, command});
}

Pulse::Beat::~Beat() {
  const std::scoped_lock lock(pulse_.mutex_);
  pulse_.signs_.erase(place_);
}

Pulse::Pulse(const client::ArchiveCalls& calls)
    : calls_(calls), thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void Pulse::Run(const std::stop_token& stop) {
  for (;;) {
    std::unique_lock lock(mutex_);
    if (stopped_.wait_for(lock, stop, kPeriod, [&] { return stop.stop_requested(); })) return;
    const std::list<Sign> due = signs_;
    lock.unlock();
    for (const auto& [stream, epoch, command] : due) {
      if (!stop.stop_requested()) std::ignore = calls_.Import(stream, epoch, command, kPeriod);
    }
  }
}

}  // namespace sluice::archive
