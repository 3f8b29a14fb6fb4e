// A first record that a sync or close could not send, since its program may yet define more
// variables. It is kept on disk until it has left, so that `sluice run` can send it in the end.
#pragma once

#include <map>

#include "io/descriptor.h"
#include "layer/header.h"
#include "settings/journal_file.h"

namespace sluice::netcdf {

class HeldRecord {
 public:
  // As of one sync.
  struct State {
    std::string path{};  // Of its file.
    std::string launch{};
    Header header{};
    bool is_whole = false;
    std::int64_t saved_at = 0;  // The files of one stream are sent in this order.
  };
  struct Contents {
    State state;
    std::map<std::size_t, Bytes> values;  // By variable.
  };

  // None if another process has it, or if it is not there and need not be created.
  [[nodiscard]] static Result<std::optional<HeldRecord>> Take(const fs::path& path, bool creates);

  // Also cuts off what a crash has left behind the last state.
  [[nodiscard]] Result<Contents> Read();
  // Those values count once the next state is saved, which syncs them.
  [[nodiscard]] Status Add(std::size_t id, ByteView values);
  [[nodiscard]] Status Save(State state);
  void Remove() const;

 private:
  HeldRecord(fs::path path, io::Descriptor lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  fs::path path_;
  io::Descriptor lock_;
  bool is_named_on_disk_ = false;
};

}  // namespace sluice::netcdf
