// Counts by their size the boxes and the sets of steps that calls keep while they are in progress.
//
// | With a call's own, the room would be | The call                                        |
// |--------------------------------------|-------------------------------------------------|
// | Over half full                       | Does without its hint, if it is an open         |
// | Over three quarters full             | Has no patience, and so its client asks again   |
// | Full even without                    | Is refused, unless it can be answered at once   |
#pragma once

#include <memory>

#include "wire/client_messages.h"

namespace sluice::node {

class CallRoom {
 public:
  struct Place {
    std::shared_ptr<const void> held{};  // It must not outlive the room.
    bool may_wait = true;
    bool fits = true;
  };

  explicit CallRoom(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  [[nodiscard]] Place Take(wire::Request::What& request);

 private:
  std::size_t most_bytes_;
  std::size_t held_bytes_ = 0;
};

}  // namespace sluice::node
