// A directory that may be changed only while a check passes, and that can be replaced while in use.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "io/directory.h"

namespace sluice::launch {

class GuardedDirectory : public io::Directory {
 public:
  // Is given the file's name, on any thread.
  using Guard = std::function<Status(const std::string&)>;

  GuardedDirectory(std::unique_ptr<Directory> guarded, Guard guard)
      : guarded_(std::move(guarded)), guard_(std::move(guard)) {}

  void Replace(std::unique_ptr<Directory> guarded) { guarded_ = std::move(guarded); }

  Status Write(const std::string& name, ByteView contents) override {
    return guard_(name).and_then([&] { return guarded_.load()->Write(name, contents); });
  }
  Status Append(const std::string& name, ByteView more) override {
    return guard_(name).and_then([&] { return guarded_.load()->Append(name, more); });
  }
  Status Sync(const std::string& name) override {
    return guard_(name).and_then([&] { return guarded_.load()->Sync(name); });
  }
  Status AppendAndSync(const std::string& name, ByteView more) override {
    return guard_(name).and_then([&] { return guarded_.load()->AppendAndSync(name, more); });
  }
  Result<std::vector<File>> List() override { return guarded_.load()->List(); }
  Status Read(const std::string& name, std::uint64_t offset, ByteSpan into) override {
    return guarded_.load()->Read(name, offset, into);
  }
  Status Remove(const std::string& name) override { return guarded_.load()->Remove(name); }
  Result<std::uint64_t> FreeBytes() override { return guarded_.load()->FreeBytes(); }

 private:
  std::atomic<std::shared_ptr<Directory>> guarded_;
  Guard guard_;
};

}  // namespace sluice::launch
