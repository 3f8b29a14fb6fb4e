// Wakes the coroutines that wait for it. Unlike a timer, one that stops waiting leaves nothing
// behind.
#pragma once

#include <boost/intrusive/list.hpp>

#include "io/coroutine.h"

namespace sluice::client {

class Alarm {
 public:
  struct Sleeper : boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    io::Signal<bool> woken;
  };

  void Add(Sleeper& sleeper) { sleepers_.push_back(sleeper); }
  // Each goes on in a task of its own.
  void Ring(io::Loop& loop) {
    for (; !sleepers_.empty(); sleepers_.pop_front()) {
      loop.Post([wake = sleepers_.front().woken.Setter()] { wake(true); });
    }
  }

 private:
  boost::intrusive::list<Sleeper, boost::intrusive::constant_time_size<false>> sleepers_;
};

}  // namespace sluice::client
