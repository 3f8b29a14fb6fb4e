#include "launch/flash_note.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/checksum.h"
#include "base/codec.h"
#include "io/descriptor.h"
#include "launch/spill_files.h"
#include "wire/settings_file.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

// It is overwritten in place, so it keeps one size. What matters lies in its first sector.
constexpr std::size_t kFileBytes = 4 * kKiB;

struct Head {
  std::uint64_t checksum = 0;  // Of the encoded note, which follows.
  std::uint64_t bytes = 0;
};

std::optional<FlashNote> Parse(ByteView file) {
  Head head;
  if (file.size() < sizeof head) return std::nullopt;
  std::memcpy(&head, file.data(), sizeof head);
  if (head.bytes > file.size() - sizeof head) return std::nullopt;
  const ByteView body = file.subspan(sizeof head, head.bytes);
  if (ChecksumOf(body) != head.checksum) return std::nullopt;
  const auto note = Decode<FlashNote>(body);
  return note ? std::optional(*note) : std::nullopt;
}

FlashNote NoteOfEarlierRelease(const fs::path& folder) {
  const auto attribute = [&](const char* name) {
    std::uint64_t value = 0;
    ::getxattr(folder.c_str(), name, &value, sizeof value);
    return value;
  };
  FlashNote note{attribute("user.sluice.founding"), attribute("user.sluice.starts")};
  if (attribute("user.sluice.leftovers") == 0 && CountSpillFiles(folder) > 0) {
    note.histories.emplace_back();
  }
  return note;
}

}  // namespace

FlashNote FlashNote::In(const fs::path& folder) {
  std::ostringstream contents;
  contents << std::ifstream(folder / kFlashNoteName).rdbuf();
  const std::string_view file = contents.view();
  const std::optional<FlashNote> note = Parse(std::as_bytes(std::span(file)));
  return note ? *note : NoteOfEarlierRelease(folder);
}

Status FlashNote::WriteTo(const fs::path& folder) const {
  const Bytes body = Encode(*this);
  const Head head{ChecksumOf(body), body.size()};
  Bytes contents(std::max(kFileBytes, sizeof head + body.size()));
  std::memcpy(contents.data(), &head, sizeof head);
  std::ranges::copy(body, contents.begin() + sizeof head);

  const fs::path path = folder / kFlashNoteName;
  const io::Descriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC | O_NOFOLLOW, 0600));
  const bool is_new = file && ::lseek(file.get(), 0, SEEK_END) == 0;
  if (!file || ::pwrite(file.get(), contents.data(), contents.size(), 0) != std::ssize(contents)) {
    return Fail(wire::FileError("write", path, errno));
  }
  if (is_new) wire::SyncNameOf(path);
  return {};
}

Status BringHistories(const fs::path& from, const fs::path& into) {
  FlashNote note = FlashNote::In(into);
  const std::size_t before = note.histories.size();
  for (const node::FlashHistory& brought : FlashNote::In(from).histories) {
    const auto is_same = [&](const node::FlashHistory& known) {
      return Encode(known) == Encode(brought);
    };
    if (std::ranges::none_of(note.histories, is_same)) note.histories.push_back(brought);
  }
  return note.histories.size() == before ? Status() : note.WriteTo(into);
}

FlashNote KeptFlashNote::Get() const {
  const std::scoped_lock lock(mutex_);
  return note_;
}

void KeptFlashNote::Change(const std::function<void(FlashNote&)>& change) {
  const std::scoped_lock lock(mutex_);
  change(note_);
  changed_ = true;
}

Status KeptFlashNote::Write(const fs::path& folder) {
  const std::scoped_lock lock(writing_);
  changed_ = false;
  const Status written = Get().WriteTo(folder);
  if (!written) changed_ = true;
  return written;
}

void KeptFlashNote::WriteChanges(const fs::path& folder) {
  if (changed_) std::ignore = Write(folder);
}

}  // namespace sluice::launch
