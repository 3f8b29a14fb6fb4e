#include "layer/departed.h"

#include <boost/algorithm/string/predicate.hpp>

#include "dataset/live_rows.h"
#include "layer/process.h"

namespace sluice::netcdf {
namespace {

// The stubs of many dated files share one log.
Result<std::shared_ptr<const dataset::ArchivedRows>> SharedArchive(const fs::path& store) {
  static auto& last = *new std::shared_ptr<const dataset::ArchivedRows>;
  const bool is_known = last && last->folder == store;
  if (is_known && last->IsCurrent()) return last;
  return (is_known ? last->Reload() : dataset::ArchivedRows::Load(store))
      .map([](dataset::ArchivedRows loaded) {
        return last = std::make_shared<const dataset::ArchivedRows>(std::move(loaded));
      });
}

const std::string& NameThen(const Header& header, std::size_t id,
                            const std::vector<std::string>* names) {
  return names != nullptr && id < names->size() ? (*names)[id] : header.variables[id].name;
}

}  // namespace

Result<Departed::Spot> Departed::SpotOf(Step step) {
  const Note* const note = outlet_->NoteAt(step);
  if (note == nullptr) {
    return Fail(Code::kRewound, "its step {} of {} has been rewound", step,
                Quoted(outlet_->stream()));
  }
  if (const std::optional<Spot> known = Known(*note)) return *known;
  return Seek(*note).map([&] { return Known(*note).value(); });
}

std::optional<Departed::Spot> Departed::Known(const Note& note) {
  for (Supply& supply : supplies_) {
    if (const auto row = supply.rows.find(note.step); row != supply.rows.end())
      return Spot{&supply, row->second, outlet_->channel().notes().NamesOf(note)};
  }
  return std::nullopt;
}

// The cluster is asked first, since a step leaves it only once the archive has it.
Status Departed::Seek(const Note& note) {
  const Channel& channel = outlet_->channel();
  const Result<Sight> sight = channel.Look();
  if (!sight) return Fail(sight.error());
  Status live = AddLive(note, *sight);
  Status archived = Fail(Code::kAlreadyFreed, "its launch had no --archive");
  const Notes& notes = channel.notes();
  // A later leg's archive has it too if it began with the steps that were left in the cluster.
  std::vector<fs::path> stores;
  if (const std::string& own = notes.LegOf(note).archive; !own.empty() || note.leg == 0)
    stores = stores_for_(own);
  const auto last = std::find_if(notes.legs().rbegin(), notes.legs().rend(),
                                 [](const Leg& leg) { return !leg.archive.empty(); });
  if (last != notes.legs().rend())
    std::ranges::copy(stores_for_(last->archive), std::back_inserter(stores));
  for (auto store = stores.begin(); store != stores.end(); ++store) {
    if (std::find(stores.begin(), store, *store) != store) continue;
    const Status added = AddArchived(note, *store, *sight);
    if (added) return {};
    if (store == stores.begin()) archived = added;
  }
  if (live || !dataset::IsGone(live.error())) return live;
  return Fail(Code::kAlreadyFreed, "{}, and {}", live.error().message, archived.error().message);
}

Status Departed::AddLive(const Note& note, const Sight& sight) {
  const Channel& channel = outlet_->channel();
  if (channel.client() == nullptr)
    return Fail(Code::kAlreadyFreed, "$SLUICE_CLUSTER names no cluster");
  const Notes& notes = channel.notes();
  const Standing standing =
      StandingOf(notes, sight, KinshipOf(notes, sight), "", [](const Note&) { return true; });
  const auto is_own = [&](const Note& each, std::uint64_t fingerprint) {
    if (each.fingerprint != 0) return each.fingerprint == fingerprint;
    const wire::StepImage* const live = sight.FindLive(each.step);
    return standing.kinship == Kinship::kLastLeg && each.step < standing.end && live != nullptr &&
           live->fingerprint == fingerprint;
  };
  const auto is_live = [&](Step step) {
    const wire::StepImage* const live = sight.FindLive(step);
    const Note* const each = outlet_->NoteAt(step);
    return live != nullptr && live->complete && each != nullptr && is_own(*each, live->fingerprint);
  };
  const auto gone = [&] {
    if (standing.kinship == Kinship::kStranger)
      return Fail(Code::kAlreadyFreed, "its records went to another cluster, or were forgotten");
    return Fail(Code::kAlreadyFreed, "step {} of {} has been freed or rewound", note.step,
                Quoted(outlet_->stream()));
  };
  if (!is_live(note.step)) return gone();
  dataset::Sources sources{outlet_->stream(), "", note.step, note.step};
  const auto open = [&] {
    return dataset::Dataset::Open(sources, *channel.client(),
                                  channel.process().settings().patience);
  };
  while (sources.first_step > 0 && is_live(sources.first_step - 1)) --sources.first_step;
  while (is_live(sources.last_step + 1)) ++sources.last_step;
  Result<dataset::Dataset> opened = open();
  // A dataset has one form for each array, which a file's records need not have.
  if (!opened && opened.error().code == Code::kConflict) {
    sources.first_step = sources.last_step = note.step;
    opened = open();
  }
  if (!opened) return opened.error().code == Code::kNotYet ? gone() : Fail(opened.error());
  Add(*opened, true, is_own);
  return Known(note) ? Status() : gone();
}

Status Departed::AddArchived(const Note& note, const fs::path& store, const Sight& sight) {
  const auto archive = SharedArchive(store);
  if (!archive) return Fail(archive.error());
  const dataset::ArchivedRows& log = **archive;
  const Notes& notes = outlet_->channel().notes();
  const auto refuse = [&](std::string_view why) {
    return Fail(Code::kAlreadyFreed, "the archive {} {}. Open that folder instead",
                Quoted(store.native()), why);
  };
  if (!log.shown.takes_all) return refuse("does not have every step unreduced");
  // One that has followed all of its cluster's rewinds has kept only what they spared.
  const bool is_current = sight.IsOf(notes.legs().back()) && log.cluster == sight.cluster &&
                          log.life == sight.life &&
                          log.attempt == core::AttemptOf(sight.image.epoch);
  const Step spared =
      is_current
          ? StandingOf(notes, sight, Kinship::kLastLeg, "", [](const Note&) { return true; }).end
          : 0;
  const auto is_own = [&](const Note& each, std::uint64_t /*fingerprint*/ = 0) {
    return HasStepOf(log, notes, each) ||
           (each.fingerprint == 0 && each.step < spared && sight.IsOf(notes.LegOf(each)));
  };
  const auto place_of = [&](Step step) -> std::uint64_t {
    return std::ranges::lower_bound(log.rows, step, {}, &dataset::ArchivedRow::step) -
           log.rows.begin();
  };
  if (place_of(note.step + 1) == place_of(note.step))
    return Fail(Code::kAlreadyFreed, "its archive lacks step {}", note.step);
  if (log.shown.stream != outlet_->stream() || !is_own(note))
    return refuse("has not followed the stream's last launch or rewind");
  const Outlet::Extent extent = outlet_->extent().value();
  return dataset::Dataset::Of(*archive, place_of(extent.first_step),
                              place_of(extent.first_step + extent.records) - 1)
      .map([&](const dataset::Dataset& dataset) { Add(dataset, false, is_own); });
}

void Departed::Add(const dataset::Dataset& dataset, bool is_live,
                   const std::function<bool(const Note&, std::uint64_t)>& is_own) {
  Supply& supply =
      *supplies_.emplace(is_live ? supplies_.end() : supplies_.begin(), dataset, is_live);
  for (std::size_t row = 0; row < dataset.rows(); ++row) {
    const auto [step, fingerprint] = dataset.StepOf(row);
    const Note* const note = outlet_->NoteAt(step);
    if (note != nullptr && is_own(*note, fingerprint)) supply.rows[step] = row;
  }
}

// An archive keeps times and their bounds in its first leg's units, which a file may not have.
Status Departed::CheckUnits(const Header& header, std::size_t id, const Spot& spot) {
  const std::string& name = header.variables[id].name;
  if (spot.supply->checked.contains(name)) return {};
  for (std::size_t other = 0; other < header.variables.size(); ++other) {
    const Variable& each = header.variables[other];
    if (other != id && TextOf(each.attributes, "bounds") != name &&
        TextOf(each.attributes, "climatology") != name) {
      continue;
    }
    const ArraySpec* const stored =
        spot.supply->reading.dataset().VariableOf(NameThen(header, other, spot.names));
    if (stored == nullptr || stored->units == TextOf(each.attributes, "units") ||
        !boost::icontains(stored->units, " since ")) {
      continue;
    }
    return Fail(Code::kConflict, "{} is kept in other units, {}. Open the archive's folder instead",
                Quoted(each.name), Quoted(stored->units));
  }
  spot.supply->checked.insert(name);
  return {};
}

Result<bool> Departed::Read(const Header& header, std::size_t id, Step first, std::size_t count,
                            std::size_t every, Slab slab, Memory<std::byte> to) {
  bool all_fit = true;
  std::optional<std::size_t> tried_again_at;
  for (std::size_t done = 0; done < count;) {
    const Result<Spot> spot = SpotOf(first + done * every);
    if (!spot) return Fail(spot.error());
    std::size_t run = 1;
    for (; done + run < count; ++run) {
      const Note* const note = outlet_->NoteAt(first + (done + run) * every);
      const std::optional<Spot> next = note != nullptr ? Known(*note) : std::nullopt;
      if (!next || next->supply != spot->supply || next->row != spot->row + run * every ||
          NameThen(header, id, next->names) != NameThen(header, id, spot->names)) {
        break;
      }
    }
    const Memory<std::byte> rest{to.data + done * slab.elements() * SizeOf(to.dtype), to.dtype};
    const Result<bool> fit = ReadRows(header, id, *spot, run, every, slab, rest);
    if (fit) {
      all_fit &= *fit;
      done += run;
    } else if (spot->supply->is_live && dataset::IsGone(fit.error()) &&
               std::exchange(tried_again_at, done) != done) {
      supplies_.clear();  // The archive may have taken it meanwhile.
    } else {
      return fit;
    }
  }
  return all_fit;
}

Result<bool> Departed::ReadRows(const Header& header, std::size_t id, const Spot& first,
                                std::size_t count, std::size_t every, Slab slab,
                                Memory<std::byte> to) {
  if (const Status same = CheckUnits(header, id, first); !same) return Fail(same.error());
  const Variable& variable = header.variables[id];
  Reading& reading = first.supply->reading;
  const ArraySpec* const stored = reading.dataset().VariableOf(NameThen(header, id, first.names));
  if (stored == nullptr || (stored->fixed && count > 1) ||
      !std::ranges::equal(std::span(stored->shape).subspan(stored->fixed ? 0 : 1),
                          variable.shape)) {
    return Fail(Code::kConflict, "{} has no array that fits {}", Quoted(outlet_->stream()),
                Quoted(variable.name));
  }
  std::vector start{first.row};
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
  return reading.Get(*stored, stored->fixed ? slab : whole, is_direct ? to.data : scratch_.data())
      .map([&] {
        return is_direct || Convert({scratch_.data(), stored->dtype}, to, whole.elements());
      });
}

}  // namespace sluice::netcdf
