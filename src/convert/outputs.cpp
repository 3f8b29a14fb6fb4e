#include "convert/outputs.h"

#include <fcntl.h>
#include <unistd.h>

#include <numeric>
#include <regex>
#include <sstream>

#include "archive/files.h"
#include "archive/series/catalog.h"
#include "base/codec.h"
#include "base/text.h"
#include "convert/netcdf_file.h"
#include "convert/writer.h"
#include "io/descriptor.h"
#include "launch/data_folder.h"
#include "wire/settings_file.h"

namespace sluice::convert {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStampAttribute = "sluice_source";
constexpr Duration kBetweenReports = 5s;

std::uint64_t HashOfRows(const dataset::ArchivedRows& archive,
                         std::span<const std::uint64_t> rows) {
  std::uint64_t hash = 0;
  for (const std::uint64_t row : rows)
    hash = HashOf(hash, archive.rows[row].step, archive.rows[row].fingerprint);
  return hash;
}

// All that a file has beside its rows.
std::uint64_t HashOfForm(const dataset::NetcdfLayout& layout, int deflate) {
  std::uint64_t hash =
      HashOf(dataset::ChecksumOfText(layout.axis), ChecksumOf(Encode(layout.attributes)), deflate);
  for (const dataset::NetcdfVariable& each : layout.variables)
    hash = HashOf(hash, ChecksumOf(Encode(each.form.shown())));
  return hash;
}

bool Exists(const fs::path& path) {
  std::error_code unknown;
  return fs::exists(fs::symlink_status(path, unknown));
}

Status RenameLastingly(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return Fail(wire::FileError("rename", from, errno));
  return archive::SyncFolder(to.parent_path());
}

}  // namespace

fs::path Outputs::PathOf(const std::string& label) const {
  const fs::path& to = choices_.to;
  if (label.empty()) return to;
  return to.parent_path() /
         fmt::format("{}_{}{}", to.stem().native(), label, to.extension().native());
}

std::vector<std::string> Outputs::Labels() const {
  const std::regex form(choices_.per ? fmt::format(R"({}|-?\d+(-\d+){{{}}})", kUndated,
                                                   2 - static_cast<int>(*choices_.per))
                                     : kUndated);
  const std::string start = choices_.to.stem().native() + "_";
  std::vector<std::string> labels;
  if (!choices_.per && Exists(choices_.to)) labels.emplace_back();
  for (const fs::path& path : launch::EntriesStartingWith(choices_.to.parent_path(), start)) {
    std::string label = path.filename().native().substr(start.size());
    label.resize(label.size() - std::min(label.size(), choices_.to.extension().native().size()));
    if (std::regex_match(label, form) && PathOf(label) == path) labels.push_back(std::move(label));
  }
  return labels;
}

// Tools copy the attribute into what they make of a file, but those have other names.
// The label tells the year 2026 of `ocean.nc` from a whole archive in `ocean_2026.nc`.
std::uint64_t Outputs::OwnerOf(const std::string& label, std::uint64_t archive) const {
  return HashOf(archive, dataset::ChecksumOfText(PathOf(label).filename().native()), label.size());
}

Outputs::Stamp Outputs::StampOf(const std::string& label) const {
  Stamp stamp;
  std::error_code unknown;
  if (!fs::is_regular_file(PathOf(label), unknown)) return stamp;
  std::istringstream(NetcdfFile(libraries_, PathOf(label)).ReadText(kStampAttribute)) >> std::hex >>
      stamp.owner >> stamp.rows >> stamp.rows_hash >> stamp.form;
  if (stamp.owner == OwnerOf(label, early_id_)) stamp.owner = OwnerOf(label, archive_id_);
  return stamp;
}

Status Outputs::Update(const std::shared_ptr<const dataset::ArchivedRows>& archive, bool is_last) {
  const Result<archive::Catalog> catalog = archive::Catalog::Read(archive->folder);
  if (!catalog) return Fail(catalog.error());
  early_id_ = HashOf(catalog->mark, dataset::ChecksumOfText(catalog->recipe.Describe()));
  archive_id_ = catalog->id != 0 ? catalog->id : early_id_;
  NoteRows(*archive);
  std::optional<Source> source;
  std::map<std::string, Rows> files;
  Status status;
  if (!archive->rows.empty()) {
    status = Source::Of(archive)
                 .and_then([&](Source opened) {
                   const bool awaits_time = !is_last && !opened.clock();
                   return source.emplace(std::move(opened))
                       .Split(awaits_time ? std::nullopt : choices_.per);
                 })
                 .map([&](std::map<std::string, Rows> split) { files = std::move(split); });
  }
  if (status && source) {
    status = LayoutOf(*source, source->whole(), "", {}).map([&](const dataset::NetcdfLayout& all) {
      form_of_all_ = HashOfForm(all, choices_.deflate);
    });
  }
  const auto is_due = [&](const std::string& label) {
    const auto file = files.find(label);
    if (file == files.end() || is_last) return file != files.end();
    return choices_.per && !label.empty() && label != kUndated &&
           std::ranges::any_of(files, [&](const auto& other) {
             return other.first != kUndated && other.second.back() > file->second.back();
           });
  };
  std::erase_if(done_, [&](const auto& done) { return !is_due(done.first); });
  for (const std::string& label : Labels()) {
    if (status && !is_due(label))
      status = SetAsideIfUntrue(*archive, label, files.contains(label) ? files.at(label) : Rows());
  }
  for (const auto& [label, rows] : files) {
    if (status && is_due(label)) status = Refresh(source.value(), label, rows);
  }
  return status;
}

Status Outputs::SetAsideIfUntrue(const dataset::ArchivedRows& archive, const std::string& label,
                                 const Rows& rows) {
  const Stamp has = StampOf(label);
  if (has.owner != OwnerOf(label, archive_id_) ||
      (has.rows <= rows.size() &&
       has.rows_hash == HashOfRows(archive, std::span(rows).first(has.rows)))) {
    return {};
  }
  if (Status due = CheckStillDue(archive, label, rows); !due) return due;
  const fs::path aside = PathOf(label).native() + ".rewound";
  const Status renamed = RenameLastingly(PathOf(label), aside);
  if (!renamed && !Exists(PathOf(label)) && Exists(aside)) return {};  // Another run was quicker.
  return renamed.map([&] {
    options_.tell(fmt::format("The archive has taken back rows of {}, which is now {}",
                              Quoted(PathOf(label).native()), Quoted(aside.filename().native())));
  });
}

void Outputs::NoteRows(const dataset::ArchivedRows& archive) {
  Rows all(archive.rows.size());
  std::iota(all.begin(), all.end(), 0);
  if (all.size() < compared_rows_ ||
      HashOfRows(archive, std::span(all).first(compared_rows_)) != compared_hash_) {
    constants_ = {};
  }
  compared_rows_ = all.size();
  compared_hash_ = HashOfRows(archive, all);
}

Result<dataset::NetcdfLayout> Outputs::LayoutOf(const Source& source, const dataset::Dataset& part,
                                                const std::string& label, const Rows& rows) {
  const auto only_row = [&](const ArraySpec& variable) {
    return constants_.OnlyRowOf(source.whole(), variable);
  };
  return dataset::NetcdfLayout::Of(part, {.rows = rows.size(),
                                          .all_rows = source.whole().rows(),
                                          .is_dated = label != kUndated,
                                          .is_lasting = true,
                                          .only_row = only_row});
}

Status Outputs::Refresh(const Source& source, const std::string& label, const Rows& rows) {
  const fs::path path = PathOf(label);
  const Done done{HashOfRows(*source.archive(), rows), form_of_all_};
  if (const auto before = done_.find(label); before != done_.end()) {
    if (before->second == done || (before->second.first == done.first && !Exists(path))) return {};
  }
  const auto part = dataset::Dataset::Of(source.archive(), rows.front(), rows.back());
  if (!part) return Fail(part.error());
  Result<dataset::NetcdfLayout> layout = LayoutOf(source, *part, label, rows);
  if (!layout) return Fail(layout.error());
  const Stamp wanted{OwnerOf(label, archive_id_), rows.size(), done.first,
                     HashOfForm(*layout, choices_.deflate)};
  const Stamp has = Exists(path) ? StampOf(label) : Stamp{wanted.owner};
  Status status;
  if (has == wanted) {
    options_.tell(fmt::format("{} is up to date", Quoted(path.native())));
  } else if (std::error_code none; fs::is_other(path, none) || fs::is_directory(path, none)) {
    status = Fail(Code::kDenied, "{} is no plain file: give another --to", Quoted(path.native()));
  } else if (has.owner == wanted.owner || choices_.replace) {
    status = Write(source, *part, std::move(*layout), label, rows, wanted);
  } else {
    status = Fail(Code::kDenied,
                  "{} exists, and was not made from this archive: give --replace, or another --to",
                  Quoted(path.native()));
  }
  return status.map([&] { done_[label] = done; });
}

// Another run may have written the file from a later state of the archive. So one that is there
// is replaced or set aside only if the archive still has just these rows for it.
Status Outputs::CheckStillDue(const dataset::ArchivedRows& archive, const std::string& label,
                              const Rows& rows) {
  if (!Exists(PathOf(label)) || archive.IsCurrent()) return {};
  const Stamp has = StampOf(label);
  return archive.Reload().and_then([&](const dataset::ArchivedRows& now) -> Status {
    const auto stands = [&](std::uint64_t row) {
      return row < now.rows.size() && now.rows[row].fingerprint == archive.rows[row].fingerprint;
    };
    const bool has_grown = now.rows.size() != archive.rows.size();
    // A file that has all these rows may have more, or a form that later ones have called for.
    const bool may_be_newer = has_grown && has.rows >= rows.size() && seen_[label] != has;
    seen_[label] = has;
    if (std::ranges::all_of(rows, stands) && !may_be_newer) return {};
    return Fail(Code::kRewound, "the archive has changed");
  });
}

// Each run has a draft of its own, and removes the others. So of two that run at once one may fail,
// but no file is ever a mixture.
Status Outputs::Write(const Source& source, const dataset::Dataset& part,
                      dataset::NetcdfLayout layout, const std::string& label, const Rows& rows,
                      const Stamp& stamp) {
  const fs::path path = PathOf(label);
  const std::string drafts = archive::DraftOf(path).filename().native() + ".";
  for (const fs::path& old : launch::EntriesStartingWith(path.parent_path(), drafts))
    ::unlink(old.c_str());
  const fs::path draft = path.parent_path() / fmt::format("{}{:016x}", drafts, launch::RandomId());
  const io::Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file) return Fail(wire::FileError("create", path, errno));
  Instant reported = std::chrono::steady_clock::now();
  const auto progress = [&](double share) {
    // The disk then works beside the threads, and not after them.
    ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    if (std::chrono::steady_clock::now() - reported < kBetweenReports) return;
    reported = std::chrono::steady_clock::now();
    options_.tell(fmt::format("Writing {}: {:.0f}%", Quoted(path.native()), 100 * share));
  };
  std::erase_if(layout.attributes,
                [](const Attribute& each) { return each.name == kStampAttribute; });
  layout.attributes.push_back(Attribute::Of(
      kStampAttribute,
      fmt::format("{:x} {:x} {:x} {:x}", stamp.owner, stamp.rows, stamp.rows_hash, stamp.form)));
  Status status =
      CheckStillDue(*source.archive(), label, rows)
          .and_then([&] {
            return WriteFile(libraries_, {source, part, rows, layout, choices_.deflate, progress},
                             draft, crew_);
          })
          .and_then([&]() -> Status {
            if (::fdatasync(file.get()) != 0) return Fail(wire::FileError("write", path, errno));
            return CheckStillDue(*source.archive(), label, rows);
          })
          .and_then([&] { return RenameLastingly(draft, path); });
  if (!status) {
    const bool was_removed = ::unlink(draft.c_str()) != 0 && errno == ENOENT;
    if (!was_removed || status.error().code != Code::kSystem) return status;
    return Fail(Code::kUnavailable, "another sluice convert is writing {}", Quoted(path.native()));
  }
  options_.tell(fmt::format("Wrote {}: {} row{}{}, {}", Quoted(path.native()), rows.size(),
                            rows.size() == 1 ? "" : "s", label == kUndated ? " without a time" : "",
                            FormatSize(::lseek(file.get(), 0, SEEK_END))));
  return {};
}

}  // namespace sluice::convert
