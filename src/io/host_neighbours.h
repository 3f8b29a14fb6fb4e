// Neighbours through a segment that a file in /dev/shm names, with datagrams for bells. Internal to
// this layer.
#pragma once

#include "io/epoll_loop.h"

namespace sluice::io {

// As Loop::Meet. Only processes of one user and one network namespace meet, and the last of them
// to leave removes the file. The files that killed ones leave go when another is made.
[[nodiscard]] std::unique_ptr<Neighbours> MeetOnHost(EpollLoop& loop, std::string_view name,
                                                     std::size_t bytes, Task on_ring);

}  // namespace sluice::io
