#include "io/files.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>
#include <thread>

#include "unit/io/recorder.h"

namespace sluice::io {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

class FilesTest : public testing::Test {
 protected:
  FilesTest() {
    std::string name = fs::temp_directory_path() / "sluice-files-XXXXXX";
    root_ = mkdtemp(name.data());
  }
  ~FilesTest() override { fs::remove_all(root_); }

  static bool IsPrivate(const fs::path& path) {
    return (fs::status(path).permissions() & ~fs::perms::owner_all) == fs::perms::none;
  }

  fs::path root_;
};

TEST_F(FilesTest, ABufferedFolderIsFollowedWhenItMoves) {
  const auto folder = OpenDirectory(root_ / "here", Caching::kBuffered).value();
  fs::rename(root_ / "here", root_ / "there");
  ASSERT_TRUE(folder->Write("log", BytesOf("one")));
  ASSERT_TRUE(folder->Append("log", BytesOf("two")));
  ASSERT_TRUE(folder->Sync("log"));
  EXPECT_EQ(fs::file_size(root_ / "there/log"), 6);
  EXPECT_FALSE(folder->Append("missing", BytesOf("two")));
}

TEST_F(FilesTest, WritesAppendsReadsAndRemoves) {
  const auto folder = OpenDirectory(root_ / "a/b/", Caching::kBuffered).value();
  ASSERT_TRUE(folder->Write("log", BytesOf("to be replaced")));
  ASSERT_TRUE(folder->Write("log", BytesOf("one")));
  ASSERT_TRUE(folder->Append("log", BytesOf("two")));
  EXPECT_THAT(folder->List().value(), ElementsAre(FieldsAre("log", 6)));
  EXPECT_TRUE(IsPrivate(root_ / "a/b") && IsPrivate(root_ / "a/b/log"));

  Bytes read(4);
  ASSERT_TRUE(folder->Read("log", 2, read));
  EXPECT_EQ(read, BytesOf("etwo"));
  EXPECT_THAT(folder->Read("log", 3, read).error().message, HasSubstr("log: it ends"));

  EXPECT_TRUE(folder->Remove("log") && folder->Remove("log"));
  EXPECT_FALSE(folder->Read("log", 0, read));
}

TEST_F(FilesTest, AFileIsLostOnlyIfItIsProvenGone) {
  const auto folder = OpenDirectory(root_ / "a", Caching::kDirect).value();
  alignas(kDirectAlignment) std::array<std::byte, kDirectAlignment> read{};
  ASSERT_TRUE(folder->Write("one", read) && folder->Write("two", read));
  EXPECT_EQ(folder->Read("one", kDirectAlignment, read).error().code, Code::kDataLost);

  fs::rename(root_ / "a", root_ / "moved");
  EXPECT_EQ(folder->Read("one", 0, read).error().code, Code::kSystem);
  fs::create_directory(root_ / "a");  // As an unmounted disk leaves.
  EXPECT_EQ(folder->Read("one", 0, read).error().code, Code::kSystem);
  EXPECT_FALSE(folder->Write("one", read) || folder->List()) << "that is another folder";
  fs::rename(root_ / "moved", root_ / "a");

  fs::remove(root_ / "a/one");
  EXPECT_EQ(folder->Read("one", 0, read).error().code, Code::kDataLost);
  fs::remove_all(root_ / "a");
  EXPECT_EQ(folder->Read("two", 0, read).error().code, Code::kDataLost);
  EXPECT_TRUE(folder->Write("new", read) && folder->Read("new", 0, read));
}

TEST_F(FilesTest, ADirectFolderReadsBackWhatItWrote) {
  const auto folder = OpenDirectory(root_, Caching::kDirect).value();
  alignas(kDirectAlignment) std::array<std::byte, 2 * kDirectAlignment> written{};
  alignas(kDirectAlignment) std::array<std::byte, kDirectAlignment> read{};
  std::ranges::copy(Pattern(written.size()), written.begin());
  ASSERT_TRUE(folder->Write("spill", written));
  ASSERT_TRUE(folder->Read("spill", kDirectAlignment, read));
  EXPECT_TRUE(std::ranges::equal(read, std::span(written).last(read.size())));
}

TEST_F(FilesTest, AHalfWrittenFileIsRemovedOnOpening) {
  std::ofstream(root_ / ".draft-7") << "half";
  ASSERT_TRUE(OpenDirectory(root_, Caching::kBuffered));
  EXPECT_TRUE(fs::is_empty(root_));
}

TEST_F(FilesTest, AMappingIsPrivateLockedAndKept) {
  const fs::path path = root_ / "arena";
  auto mapping = MappedFile::Open(path, kMiB).value();
  EXPECT_EQ(std::ranges::count(mapping->bytes(), std::byte{}), kMiB);
  EXPECT_TRUE(IsPrivate(path));
  EXPECT_THAT(MappedFile::Open(path, kMiB).error().message, HasSubstr("in use"));
  mapping->bytes().back() = std::byte{7};
  mapping.reset();

  EXPECT_THAT(MappedFile::Open(path, 2 * kMiB).error().message, HasSubstr("1048576"));
  EXPECT_EQ(MappedFile::Open(path, kMiB).value()->bytes().back(), std::byte{7});
}

TEST_F(FilesTest, AMappingWaitsForOneThatIsAboutToEnd) {
  auto dying = MappedFile::Open(root_ / "arena", kMiB).value();
  const std::jthread kernel([&] {
    std::this_thread::sleep_for(100ms);
    dying.reset();
  });
  EXPECT_TRUE(MappedFile::Open(root_ / "arena", kMiB).has_value());
}

}  // namespace
}  // namespace sluice::io
