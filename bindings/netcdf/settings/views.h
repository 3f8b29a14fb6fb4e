// Streams and archives that a program reads as files, though no program wrote them as such.
#pragma once

#include "dataset/dataset.h"
#include "settings/journal_file.h"

namespace sluice::netcdf {

using Connect = std::function<Result<Client>()>;

inline constexpr std::string_view kViewPrefix = "sluice:";

// What "sluice:STREAM", "sluice:ARCHIVE", "sluice:STREAM+ARCHIVE" or an archive's folder stands
// for. None for any other word, and for a file that is there.
[[nodiscard]] std::optional<dataset::Sources> SourcesNamed(std::string_view word);
// A file's name also serves for the stream of its path.
[[nodiscard]] Result<dataset::Dataset> OpenNamed(dataset::Sources sources, const Connect& connect,
                                                 Timeout patience);

// A view's file has no values, so a command that only copies it has kept nothing. This tells from
// one that has read it. It is a second name of the view, which the layer renames.
struct Receipt {
  enum class State : std::uint8_t { kUnopened, kOpened, kFailed, kCopied };

  void NoteOpened() const;
  // A read has failed, though the program may ignore that.
  void NoteFailure() const;
  [[nodiscard]] State Look() const;

  std::string view{};  // Its path. Empty if nobody asks.
};

struct OpenedView {
  dataset::Dataset dataset;
  Receipt receipt{};
};

// CDO and NCO look at a file before netCDF does, and open it several times. So they get one that
// stands for the dataset, with its rows fixed. It needs a folder to itself.
[[nodiscard]] Result<Receipt> WriteView(const fs::path& path, const dataset::Dataset& dataset,
                                        bool is_live);
// Gives whether that file is a view.
[[nodiscard]] bool NoteCopyOfView(const fs::path& path);
// Either of the two above. None if `typed` names neither.
[[nodiscard]] std::optional<Result<OpenedView>> OpenView(std::string_view typed,
                                                         const Connect& connect, Timeout patience);

}  // namespace sluice::netcdf
