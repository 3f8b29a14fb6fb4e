// Serves a store on the data port: see wire/data_messages.h.
#pragma once

#include <memory>

#include "io/loop.h"
#include "store/store.h"

namespace sluice::port {

// One for each data thread, and used only on its loop.
class DataServer {
 public:
  [[nodiscard]] static std::unique_ptr<DataServer> Create(io::Loop& loop, store::Store& store,
                                                          Receipt self);
  virtual ~DataServer() = default;

  // Serves `channel`, which has the handshake around it, until it closes.
  virtual void Serve(std::unique_ptr<io::Channel> channel) = 0;
  // What it answers a wire::ReadNotice with from now on.
  virtual void SetNotice(std::shared_ptr<const Bytes> notice) = 0;
};

}  // namespace sluice::port
