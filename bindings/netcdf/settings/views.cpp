#include "settings/views.h"

#include "base/text.h"
#include "settings/launch.h"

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
  return fs::path(receipt.folder) /
         fmt::format(".receipt-{}-{}", FileNameFor(receipt.folder), static_cast<int>(state));
}

void Move(const Receipt& receipt, Receipt::State from, Receipt::State to) {
  std::error_code has_moved;
  if (!receipt.folder.empty()) fs::rename(PathOf(receipt, from), PathOf(receipt, to), has_moved);
}

bool IsArchive(const fs::path& path) {
  std::error_code error;
  return !path.empty() && fs::is_directory(path / ".sluice" / "log", error);
}

Result<OpenedView> ReadView(const fs::path& path, const Connect& connect) {
  return ReadBytes(path)
      .and_then([](const Bytes& bytes) {
        return Decode<ViewFile>(ByteView(bytes).subspan(std::min(bytes.size(), kViewMagic.size())));
      })
      .and_then([&](const ViewFile& view) {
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
  for (fs::directory_iterator each(folder, error); each != end(each); each.increment(error)) {
    for (const State state : {State::kOpened, State::kFailed}) {
      if (each->path() == PathOf(*this, state) && CheckOwn(each->path())) return state;
    }
  }
  return State::kUnopened;
}

Result<Receipt> WriteView(const fs::path& path, const dataset::Dataset& dataset, bool is_live) {
  Receipt receipt{path.parent_path()};
  Bytes bytes = Encode(ViewFile{is_live, dataset.Save(), receipt});
  const ByteView magic = std::as_bytes(std::span(kViewMagic));
  bytes.insert(bytes.begin(), magic.begin(), magic.end());
  return WriteBytes(path, bytes, Writing::kReplace)
      .and_then([&] {
        return WriteBytes(PathOf(receipt, Receipt::State::kUnopened), {}, Writing::kAppend);
      })
      .map([&] { return receipt; });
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
