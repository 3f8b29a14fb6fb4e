// Where a host's paths lead, and what a node's process is given for each, as in src/launch.
#pragma once

#include <functional>

#include "sim/fakes/fake_directory.h"

namespace sluice::sim {

enum class Leads : std::uint8_t {
  kHome,
  kToBareMountPoint,
  // A node that starts there takes a state folder for its own, and knows that its flash is missing.
  kToEmptyFolder,
};

struct Paths {
  Leads state = Leads::kHome;
  Leads flash = Leads::kHome;
  bool operator==(const Paths&) const = default;
};

// A folder that is opened by its path at each call.
class FolderByPath final : public io::Directory {
 public:
  enum class Use : std::uint8_t { kRead, kWrite, kRemove };
  using Allows = std::function<bool(Use, const std::string& file)>;

  FolderByPath(FakeDirectory& folder, Allows allows)
      : folder_(folder), allows_(std::move(allows)) {}

  Result<std::vector<File>> List() override {
    return Reach(Use::kRead, {}).and_then([&] { return folder_.List(); });
  }
  Status Write(const std::string& name, ByteView contents) override {
    return Reach(Use::kWrite, name).and_then([&] { return folder_.Write(name, contents); });
  }
  Status Append(const std::string& name, ByteView more) override {
    return Reach(Use::kWrite, name).and_then([&] { return folder_.Append(name, more); });
  }
  Status Sync(const std::string& name) override {
    return Reach(Use::kWrite, name).and_then([&] { return folder_.Sync(name); });
  }
  Status Read(const std::string& name, std::uint64_t offset, ByteSpan into) override {
    return Reach(Use::kRead, name).and_then([&] { return folder_.Read(name, offset, into); });
  }
  Status Remove(const std::string& name) override {
    return Reach(Use::kRemove, name).and_then([&] { return folder_.Remove(name); });
  }
  Result<std::uint64_t> FreeBytes() override {
    return Reach(Use::kRemove, {}).and_then([&] { return folder_.FreeBytes(); });
  }

 private:
  [[nodiscard]] Status Reach(Use use, const std::string& file) const {
    if (allows_(use, file)) return {};
    return Fail(Code::kSystem, "its folder is not there");
  }

  FakeDirectory& folder_;
  Allows allows_;
};

}  // namespace sluice::sim
