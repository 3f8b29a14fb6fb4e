#include "format/opening.h"

#include <netcdf.h>
#include <pthread.h>

namespace sluice::netcdf {

std::recursive_mutex& Turn() {
  // A forked child lacks the thread that may hold its parent's.
  static std::recursive_mutex* mutex = [] {
    ::pthread_atfork(nullptr, nullptr, [] { mutex = new std::recursive_mutex; });
    return new std::recursive_mutex;
  }();
  return *mutex;
}

int Failed(const std::string& path, const Error& error) {
  Say(fmt::format("{}: {}", Quoted(path), error.message));
  return NC_EIO;
}

int Failed(const Place& place, const Error& error) {
  place.TellOfFailure("start", "failed: " + error.message);
  return Failed(place.stub().path, error);
}

int Refused(const Place& place, const Error& error) {
  place.TellOfFailure("refusal", "refused a call: " + error.message);
  return Failed(place.stub().path, error);
}

}  // namespace sluice::netcdf
