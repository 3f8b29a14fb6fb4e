#include "wire/settings_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>
#include <system_error>

namespace sluice::wire {
namespace {

using File = std::unique_ptr<std::FILE, decltype(&std::fclose)>;

}  // namespace

Error FileError(std::string_view verb, const std::filesystem::path& path, int cause) {
  return {Code::kSystem, fmt::format("cannot {} {}: {}", verb, Quoted(path.native()),
                                     std::generic_category().message(cause))};
}

Result<std::string> ReadText(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "re"), &std::fclose);
  if (!file && (errno == ENOENT || errno == ESTALE)) {
    return Fail(Code::kUnavailable, "{} does not exist", Quoted(path.native()));
  }
  if (!file) return Fail(FileError("open", path, errno));
  std::string text;
  std::array<char, 4096> chunk{};
  while (std::feof(file.get()) == 0) {
    text.append(chunk.data(), std::fread(chunk.data(), 1, chunk.size(), file.get()));
    if (std::ferror(file.get()) != 0) return Fail(FileError("read", path, errno));
    if (text.size() > kMaxSettingsBytes) {
      return Fail(Code::kTooLarge, "{} is longer than the limit of {}", Quoted(path.native()),
                  FormatSize(kMaxSettingsBytes));
    }
  }
  if (text.find('\0') != std::string::npos) {
    return Fail(Code::kInvalidArgument, "{} is not UTF-8 text: save it as that",
                Quoted(path.native()));
  }
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

Status WriteText(const std::filesystem::path& path, std::string_view text) {
  std::string draft = path.native() + ".XXXXXX";
  const int descriptor = ::mkostemp(draft.data(), O_CLOEXEC);
  const File file(descriptor < 0 ? nullptr : ::fdopen(descriptor, "w"), &std::fclose);
  if (!file) return Fail(FileError("create", path, errno));
  const bool written = std::fwrite(text.data(), 1, text.size(), file.get()) == text.size() &&
                       std::fflush(file.get()) == 0 && ::fsync(::fileno(file.get())) == 0 &&
                       std::rename(draft.c_str(), path.c_str()) == 0;
  if (written) return {};
  const Error error = FileError("write", path, errno);
  ::unlink(draft.c_str());
  return Fail(error);
}

Status WriteJson(const std::filesystem::path& path, const nlohmann::json& document) {
  try {
    return WriteText(path, document.dump(2) + "\n");
  } catch (const nlohmann::json::type_error&) {
    return Fail(Code::kInvalidArgument, "cannot write {}: a name or path in it is not UTF-8",
                Quoted(path.native()));
  }
}

}  // namespace sluice::wire
