// An importer's sign of life. However slow its disk is, and whichever stream it is busy with, the
// steps that it has declared turn incomplete only once it has stopped.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <string>
#include <thread>

#include "client/archive_calls.h"
#include "wire/commands.h"

namespace sluice::archive {

class Pulse {
  struct Sign {
    std::string stream;
    core::Epoch epoch = 0;
    wire::ContinueImport command;
  };

 public:
  // That of every step while it is imported.
  static constexpr Timeout kFillTimeout = std::chrono::seconds(20);

  // Signs are sent for one step, as long as this lasts.
  class Beat {
   public:
    Beat(Pulse& pulse, const std::string& stream, core::Epoch epoch, wire::ContinueImport command);
    Beat(const Beat&) = delete;
    Beat& operator=(const Beat&) = delete;
    ~Beat();

   private:
    Pulse& pulse_;
    std::list<Sign>::iterator place_;
  };

  explicit Pulse(const client::ArchiveCalls& calls);

 private:
  void Run(const std::stop_token& stop);

  const client::ArchiveCalls& calls_;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::list<Sign> signs_;
  std::jthread thread_;
};

}  // namespace sluice::archive
