#include "layer/departed.h"

#include <boost/algorithm/string/predicate.hpp>

#include "dataset/archived_rows.h"

namespace sluice::netcdf {
namespace {

// Fails unless its rows are the very records that the notes tell of.
Status CheckArchive(const Outlet& outlet, const std::string& folder, bool is_joined) {
  if (folder.empty()) return Fail(Code::kAlreadyFreed, "its launch had no --archive");
  return dataset::ArchivedRows::Load(folder).and_then([&](const dataset::ArchivedRows& archive) {
    const Note& last = outlet.notes().all().back();
    // A join makes sure that the archive has followed its own cluster's rewinds.
    const bool has_followed = archive.shown.stream == outlet.stream() &&
                              archive.cluster == last.cluster &&
                              (archive.attempt == core::AttemptOf(last.epoch) ||
                               (is_joined && outlet.cluster() == last.cluster));
    if (archive.shown.takes_all && has_followed) return Status();
    return Status(Fail(Code::kAlreadyFreed, "the archive {} {}. Open that folder instead",
                       Quoted(folder),
                       has_followed ? "does not have every step unreduced"
                                    : "has not followed the stream's last launch or rewind"));
  });
}

}  // namespace

Result<Departed> Departed::Of(const Outlet& outlet, dataset::Sources sources) {
  const Result<Outlet::Standing> before = outlet.StandingNow();
  if (!before) return Fail(before.error());
  std::optional<Client> client;
  if (outlet.client() != nullptr && !before->has_namesake) client = *outlet.client();
  const auto open = [&] { return dataset::Dataset::Open(sources, client, outlet.patience()); };
  if (!client) sources.stream.clear();
  Result<dataset::Dataset> opened =
      CheckArchive(outlet, sources.archive, client.has_value()).and_then(open);
  const std::string why_gone = opened ? "its archive lacks it" : opened.error().message;
  if (!opened && !client) {
    return Fail(Code::kAlreadyFreed, "{}, and {}",
                before->has_namesake ? "its records went to another cluster"
                                     : "$SLUICE_CLUSTER names no cluster",
                why_gone);
  }
  sources.archive.clear();
  if (!opened) opened = open();
  if (!opened && opened.error().code == Code::kNotYet) {
    return Fail(Code::kAlreadyFreed, "its records have left the cluster, and {}", why_gone);
  }
  if (!opened) return Fail(opened.error());

  std::vector<Step> steps(opened->rows());
  const ArraySpec& numbers = opened->variables().front();
  if (Status read =
          opened->Read({numbers.name, {{0}, {steps.size()}}, numbers.dtype, steps.data()});
      !read) {
    return Fail(read.error());
  }
  // Since the file was opened, a restart may have put other steps under these numbers.
  const Result<Outlet::Standing> after = outlet.StandingNow();
  if (!after) return Fail(after.error());
  if (client && after->has_namesake)
    return Fail(Code::kConflict, "another run has begun to write {}", Quoted(outlet.stream()));
  return outlet.NotesOnDisk().map([&](const Notes& now) {
    Departed departed(std::move(*opened), outlet.stream(), why_gone);
    for (std::size_t row = 0; row < steps.size() && steps[row] < after->end; ++row) {
      const Note* const was = outlet.notes().Find(steps[row]);
      const Note* const is = now.Find(steps[row]);
      if (was != nullptr && is != nullptr && was->file == is->file && was->launch == is->launch)
        departed.rows_[steps[row]] = row;
    }
    return departed;
  });
}

Status Departed::CheckUnits(const Header& header, const Variable& variable) {
  if (checked_.contains(variable.name)) return {};
  for (const Variable& each : header.variables) {
    if (each.name != variable.name && TextOf(each.attributes, "bounds") != variable.name &&
        TextOf(each.attributes, "climatology") != variable.name) {
      continue;
    }
    const ArraySpec* const stored = reading_.dataset().VariableOf(each.name);
    if (stored == nullptr || stored->units == TextOf(each.attributes, "units") ||
        !boost::icontains(stored->units, " since ")) {
      continue;
    }
    return Fail(Code::kConflict, "{} is kept in other units, {}. Open the archive's folder instead",
                Quoted(each.name), Quoted(stored->units));
  }
  checked_.insert(variable.name);
  return {};
}

Result<bool> Departed::Read(const Variable& variable, Step first, std::size_t count,
                            std::size_t every, Slab slab, Memory<std::byte> to) {
  bool is_even = true;
  for (std::size_t i = 0; i < count; ++i) {
    const auto row = rows_.find(first + i * every);
    if (row == rows_.end()) {
      return Fail(Code::kAlreadyFreed, "step {} of {} has been freed or rewound, and {}",
                  first + i * every, Quoted(stream_), why_gone_);
    }
    is_even = is_even && row->second == rows_[first] + i * every;
  }
  if (!is_even) {
    Result<bool> all_fit = true;
    for (std::size_t i = 0; i < count && all_fit; ++i) {
      std::byte* const data = to.data + i * slab.elements() * SizeOf(to.dtype);
      all_fit = Read(variable, first + i * every, 1, 1, slab, {data, to.dtype}).map([&](bool fit) {
        return fit && *all_fit;
      });
    }
    return all_fit;
  }

  const ArraySpec* const stored = reading_.dataset().VariableOf(variable.name);
  if (stored == nullptr || (stored->fixed && count > 1) ||
      !std::ranges::equal(std::span(stored->shape).subspan(stored->fixed ? 0 : 1),
                          variable.shape)) {
    return Fail(Code::kConflict, "{} has no array that fits {}", Quoted(stream_),
                Quoted(variable.name));
  }
  std::vector start{rows_[first]};
  std::vector counts{count};
  std::vector stride{static_cast<std::ptrdiff_t>(every)};
  for (std::size_t axis = 0; axis < slab.start.size(); ++axis) {
    start.push_back(slab.start[axis]);
    counts.push_back(slab.count[axis]);
    stride.push_back(static_cast<std::ptrdiff_t>(slab.Stride(axis)));
  }
  const Slab whole{start, counts, stride};
  const bool is_direct = to.dtype == stored->dtype;
  if (!is_direct)
    scratch_.resize(std::max(scratch_.size(), whole.elements() * SizeOf(stored->dtype)));
  return reading_.Get(*stored, stored->fixed ? slab : whole, is_direct ? to.data : scratch_.data())
      .map([&] {
        return is_direct || Convert({scratch_.data(), stored->dtype}, to, whole.elements());
      });
}

}  // namespace sluice::netcdf
