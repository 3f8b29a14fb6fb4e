#include "settings/views.h"

#include <sys/stat.h>

#include <cerrno>
#include <fstream>

#include "base/text.h"
#include "entry.h"
#include "settings/launch.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

constexpr std::string_view kViewMagic = "CDF\001SLV";

struct ViewFile {
  bool is_live = false;
  Bytes saved{};
  Receipt receipt{};
};

// Anybody may have written a view, so these are names that nothing else has.
fs::path PathOf(const Receipt& receipt, Receipt::State state) {
  return fs::path(receipt.view).parent_path() /
         fmt::format(".receipt-{}-{}", FileNameFor(receipt.view), static_cast<int>(state));
}

void Move(const Receipt& receipt, Receipt::State from, Receipt::State to) {
  std::error_code has_moved;
  if (!receipt.view.empty()) fs::rename(PathOf(receipt, from), PathOf(receipt, to), has_moved);
}

bool IsArchive(const fs::path& path) {
  std::error_code error;
  return !path.empty() && fs::is_directory(path / ".sluice" / "log", error);
}

// Its length follows the magic, since a hole and the end come after it.
Result<ViewFile> ReadViewFile(const fs::path& path) {
  std::ifstream file(path, std::ios::ate);
  const std::streamoff most = file.tellg();
  std::streamoff length = -1;
  file.seekg(std::ssize(kViewMagic)).read(reinterpret_cast<char*>(&length), sizeof length);
  Bytes bytes(static_cast<std::size_t>(length >= 0 && length <= most ? length : 0));
  file.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  return file ? Decode<ViewFile>(bytes) : Fail(wire::FileError("read", path, EIO));
}

// A program that looks at a file's start reads a block, which may be of many MiB. `file` reads 7
// MiB.
Status EndView(const fs::path& path) {
  constexpr std::string_view kEnd = SLUICE_VIEW_END;
  struct stat found {};
  if (::stat(path.c_str(), &found) != 0) return Fail(wire::FileError("write", path, errno));
  const off_t block = std::max<off_t>(found.st_blksize, 4 * kMiB);
  std::error_code error;
  fs::resize_file(path, (found.st_size / block + 2) * block - kEnd.size(), error);
  if (error) return Fail(wire::FileError("write", path, error.value()));
  return WriteBytes(path, std::as_bytes(std::span(kEnd)), Writing::kAppend);
}

Result<OpenedView> ReadView(const fs::path& path, const Connect& connect) {
  return ReadViewFile(path).and_then([&](const ViewFile& view) {
    const auto restore = [&](const std::optional<Client>& client) {
      return dataset::Dataset::Restore(view.saved, client).map([&](dataset::Dataset rows) {
        return OpenedView{std::move(rows), view.receipt};
      });
    };
    return view.is_live ? connect().and_then(restore) : restore(std::nullopt);
  });
}

// CDO reads a missing time as the date that the units count from, and averages the row into that.
Result<dataset::Dataset> UnlessUndated(dataset::Dataset dataset) {
  const std::optional<Step> step = dataset.undated();
  if (!step) return dataset;
  return Fail(Code::kConflict,
              "step {} has fields but no {}, so tools would give it a false date: read these steps "
              "with xarray, or `sluice convert` their archive",
              *step, Quoted(dataset.axis()));
}

}  // namespace

std::optional<dataset::Sources> SourcesNamed(std::string_view word) {
  std::error_code error;
  const auto folder = [&](std::string_view typed) { return fs::absolute(typed, error).native(); };
  if (IsArchive(word)) return dataset::Sources{"", folder(word)};
  if (!word.starts_with(kViewPrefix) || word == kViewPrefix || fs::exists(word, error))
    return std::nullopt;
  word.remove_prefix(kViewPrefix.size());
  if (IsArchive(word)) return dataset::Sources{"", folder(word)};
  for (std::size_t plus = 0; (plus = word.find('+', plus + 1)) != std::string_view::npos;) {
    if (IsArchive(word.substr(plus + 1)))
      return dataset::Sources{std::string(word.substr(0, plus)), folder(word.substr(plus + 1))};
  }
  return dataset::Sources{std::string(word)};
}

Result<dataset::Dataset> OpenNamed(dataset::Sources sources, const Connect& connect,
                                   Timeout patience) {
  const auto open = [&](const std::optional<Client>& client) {
    return dataset::Dataset::Open(sources, client, patience).and_then(UnlessUndated);
  };
  if (sources.stream.empty()) return open(std::nullopt);
  return connect().and_then([&](const Client& client) {
    Result<dataset::Dataset> named = open(client);
    if (named) return named;
    std::error_code error;
    sources.stream = StreamOfPath(fs::weakly_canonical(fs::absolute(sources.stream, error), error));
    Result<dataset::Dataset> of_path = open(client);
    const bool says_more =
        !of_path && named.error().code == Code::kNotYet && of_path.error().code != Code::kNotYet;
    return of_path || says_more ? of_path : named;
  });
}

void Receipt::NoteOpened() const { Move(*this, State::kUnopened, State::kOpened); }

void Receipt::NoteFailure() const { Move(*this, State::kOpened, State::kFailed); }

// NFS may remember a name, but lists a folder afresh.
Receipt::State Receipt::Look() const {
  std::error_code error;
  const fs::path folder = fs::path(view).parent_path();
  for (fs::directory_iterator each(folder, error); each != end(each); each.increment(error)) {
    for (const State state : {State::kOpened, State::kFailed, State::kCopied}) {
      if (each->path() != PathOf(*this, state) || !CheckOwn(each->path())) continue;
      const std::uintmax_t own_names = fs::equivalent(each->path(), view, error) ? 2 : 1;
      return each->hard_link_count(error) > own_names ? State::kCopied : state;  // Or moved.
    }
  }
  return State::kUnopened;
}

Result<Receipt> WriteView(const fs::path& path, const dataset::Dataset& dataset, bool is_live) {
  Receipt receipt{path};
  Bytes bytes = Encode(ViewFile{is_live, dataset.Save(), receipt});
  const std::array length{std::streamoff{std::ssize(bytes)}};
  const ByteView length_bytes = std::as_bytes(std::span(length));
  bytes.insert(bytes.begin(), length_bytes.begin(), length_bytes.end());
  const ByteView magic = std::as_bytes(std::span(kViewMagic));
  bytes.insert(bytes.begin(), magic.begin(), magic.end());
  return WriteBytes(path, bytes, Writing::kReplace)
      .and_then([&] { return EndView(path); })
      .and_then([&] {
        const fs::path unopened = PathOf(receipt, Receipt::State::kUnopened);
        std::error_code has_no_links;
        fs::create_hard_link(path, unopened, has_no_links);
        return has_no_links ? WriteBytes(unopened, {}, Writing::kAppend) : Status();
      })
      .map([&] { return receipt; });
}

bool NoteCopyOfView(const fs::path& path) {
  if (!BeginsWith(path, kViewMagic)) return false;
  const Receipt receipt = ReadViewFile(path).value_or(ViewFile()).receipt;
  for (const Receipt::State state : {Receipt::State::kUnopened, Receipt::State::kOpened}) {
    Move(receipt, state, Receipt::State::kCopied);
  }
  return true;
}

std::optional<Result<OpenedView>> OpenView(std::string_view typed, const Connect& connect,
                                           Timeout patience) {
  if (BeginsWith(typed, kViewMagic)) return ReadView(typed, connect);
  std::optional<dataset::Sources> sources = SourcesNamed(typed);
  if (!sources) return std::nullopt;
  return OpenNamed(*std::move(sources), connect, patience).map([](dataset::Dataset rows) {
    return OpenedView{std::move(rows)};
  });
}

}  // namespace sluice::netcdf
