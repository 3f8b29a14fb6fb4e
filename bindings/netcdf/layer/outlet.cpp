#include "layer/outlet.h"

#include <algorithm>
#include <ranges>

#include "client/archive_calls.h"
#include "dataset/archived_rows.h"

namespace sluice::netcdf {
namespace {

fs::path NotesPath(const fs::path& folder, const std::string& stream, Rank tile) {
  return folder / fmt::format("{}.{}", FileNameFor(stream), tile);
}

Result<Notes> StandingNotes(const fs::path& path, const wire::StreamImage& image) {
  return Notes::Read(path).and_then(
      [&](Notes notes) { return notes.Reconcile(image).map([&] { return std::move(notes); }); });
}

// One past the last step that is or was complete. No reader can have had a later one.
Step CompleteEnd(const wire::StreamImage& image) {
  Step end = image.end;
  for (const wire::StepImage& live : image.steps | std::views::reverse) {
    if (!live.complete && live.step + 1 == end) --end;
  }
  return end;
}

}  // namespace

Outlet::Outlet(Process& process, const Client* client, std::string stream, fs::path notes_folder,
               Rank tile, std::uint32_t tiles)
    : process_(process),
      client_(client),
      stream_(std::move(stream)),
      notes_folder_(std::move(notes_folder)),
      tile_(tile),
      tiles_(tiles),
      patience_(process.settings().patience) {}

Result<std::unique_ptr<Outlet>> Outlet::Of(Process& process, std::string stream,
                                           fs::path notes_folder, Rank tile, std::uint32_t tiles,
                                           bool only_reads) {
  const Result<const Client*> client =
      process.settings().cluster_file.empty()
          ? nullptr
          : process.ClusterName().and_then([&](const auto&) { return process.Connected(); });
  if (!client) return Fail(client.error());
  std::unique_ptr<Outlet> outlet(
      new Outlet(process, *client, std::move(stream), std::move(notes_folder), tile, tiles));
  const Result<wire::StreamImage> image = outlet->Image();
  if (!image) return Fail(image.error());
  Result<Notes> notes = outlet->NotesOnDisk();
  if (!notes) return Fail(notes.error());
  outlet->notes_ = std::move(*notes);
  // Another run's rewinds take nothing from a file that is only read.
  return (only_reads ? outlet->notes_.HaveNamesake(outlet->cluster(), *image) : false)
      .and_then([&](bool has_namesake) {
        return outlet->notes_.Reconcile(has_namesake ? wire::StreamImage() : *image);
      })
      .map([&] { return std::move(outlet); });
}

Result<Notes> Outlet::NotesOnDisk() const {
  return Notes::Read(NotesPath(notes_folder_, stream_, tile_));
}

Result<Outlet::Standing> Outlet::StandingNow() const {
  return Image().and_then([&](const wire::StreamImage& image) {
    return notes_.HaveNamesake(cluster(), image).and_then([&](bool has_namesake) {
      Notes left = notes_;
      return (has_namesake ? Status() : left.DropRewound(image)).map([&] {
        return Standing{left.End(), has_namesake};
      });
    });
  });
}

Status Outlet::CheckStands(Step step) {
  if (client_ == nullptr) return {};
  Status asked;
  const auto ask = [&] {
    asked = client::ArchiveCalls(*client_)
                .Read({stream_, step}, patience_)
                .and_then([&](const wire::StreamImage& image) {
                  if (checked_in_ == image.epoch) return Status();
                  return StandingNow().map([&](const Standing& now) {
                    checked_in_ = image.epoch;
                    standing_end_ = now.end;
                  });
                });
    return asked.has_value();
  };
  if (!trust_.Holds(ask) || step < standing_end_) return asked;
  return Fail(Code::kRewound, "step {} of {} has been rewound since the file was opened", step,
              Quoted(stream_));
}

bool Outlet::IsUnderWay() const {
  return !notes_.all().empty() && notes_.all().back().launch == process_.settings().launch;
}

bool Outlet::HasFixed(Digest values) const {
  return notes_.all().empty() || notes_.all().back().fixed_values == values;
}

Result<bool> Outlet::EndsWith(const Note& note, const std::string& archive) const {
  if (note.values == Digest() || notes_.all().empty()) return false;
  const Note& last = notes_.all().back();
  if (last.values != note.values || !HasFixed(note.fixed_values) || !note.time || !last.time ||
      !std::is_eq(OrderOf(*note.time, *last.time))) {
    return false;
  }
  if (last.cluster == cluster() || archive.empty()) return true;
  // The last job's cluster may have ended before its archive had that step.
  return Image().map([&](const wire::StreamImage& image) {
    if (CompleteEnd(image) > last.step) return true;
    const Result<dataset::ArchivedRows> saved = dataset::ArchivedRows::Load(archive);
    return !saved || !saved->shown.takes_all || saved->rows.empty() ||
           saved->rows.back().last >= last.step;
  });
}

Result<Notes> Outlet::NotesOfFirstRank() const {
  return Image().and_then([&](const wire::StreamImage& image) {
    return StandingNotes(NotesPath(notes_folder_, stream_, 0), image);
  });
}

Status Outlet::FollowFirstRank() {
  follows_ = true;
  return NotesOfFirstRank().map([&](Notes notes) {
    notes_ = std::move(notes);
    notes_.KeepInMemory();
  });
}

Result<Step> Outlet::BeginTogether(const Start& start) {
  const Team& team = *start.team;
  Step step = 0;
  return team.Agree(AwaitPut())
      .and_then([&] {
        return team.Agree(follows_ ? Status()
                                   : Decide(start, notes_).map([&](Step own) { step = own; }));
      })
      .and_then([&] {
        team.Max({&step, 1});
        return team.Agree(Open(step));
      })
      .map([&] { return step; });
}

Result<Step> Outlet::Begin(const Start& start) {
  if (start.team != nullptr) return BeginTogether(start);
  if (const Status saved = AwaitPut(); !saved) return Fail(saved.error());
  // Other tiles may still be putting earlier steps, which a rewind would cut off.
  if (has_opened_ && tiles_ > 1 && !HasFixed(start.note.fixed_values)) {
    return Fail(Code::kConflict,
                "its variables without records differ from those of this tile's last step. Start "
                "the model again for this file, or give each file a stream of its own");
  }
  if (has_opened_ && HasFixed(start.note.fixed_values)) {
    return Choose(start, notes_, 0).and_then([&](Step step) {
      return (writer_ ? Status() : Open(step)).map([&] { return step; });
    });
  }
  return (tiles_ > 1 ? DecideOnce(start) : Decide(start, notes_)).and_then([&](Step step) {
    return Open(step).map([&] { return step; });
  });
}

Result<Step> Outlet::Decide(const Start& start, const Notes& notes) {
  const Result<wire::StreamImage> image = Image();
  if (!image) return Fail(image.error());
  Result<Step> step = Choose(start, notes, CompleteEnd(*image));
  if (!step) return step;
  Status rewound;
  if (start.overwrites || *step < image->end) {
    Say(fmt::format("{} goes on from step {}, so it is rewound to that", Quoted(stream_), *step));
    rewound = client_->Rewind(stream_, *step, patience_);
  } else if (image->end > 0 && !HasFixed(start.note.fixed_values)) {
    // It discards nothing, but only a new attempt may have other fixed arrays.
    rewound = client_->Rewind(stream_, *step, patience_);
  }
  return rewound.map([&] { return *step; });
}

// One tile must rewind before any opens its writer, so the first to come decides for all.
Result<Outlet::Decision> Outlet::DecisionOfLeg(const Start& start) {
  // It tells this leg from the launch's earlier ones, of which those with fewer tiles lacked some.
  const auto put_before = std::ranges::count_if(notes_.all(), [&](const Note& note) {
    return note.launch == process_.settings().launch && note.tiles == tiles_;
  });
  // A rewind lowers that count, so a decision holds only in the attempt that it left.
  for (std::uint64_t turn = 0;; ++turn) {
    Result<Decision> decision =
        WordOfFirstTile(PathInLaunch("start", turn, put_before), patience_, [&] {
          // Every leg had the first tile.
          const Result<Step> step =
              NotesOfFirstRank().and_then([&](const Notes& notes) { return Decide(start, notes); });
          return Encode(Decision{step.value_or(0), step ? "" : step.error().message,
                                 Image().value_or(wire::StreamImage()).epoch});
        }).and_then([](const Bytes& word) { return Decode<Decision>(word); });
    if (!decision) return decision;
    const Result<wire::StreamImage> now = Image();
    if (!now) return Fail(now.error());
    if (core::AttemptOf(now->epoch) == core::AttemptOf(decision->epoch)) return decision;
  }
}

Result<Step> Outlet::DecideOnce(const Start& start) {
  // Other tiles may have passed over their copies of the last step, and decided for their next.
  if (start.note.values != Digest() && !start.step) {
    if (Result<Step> own = Choose(start, notes_, 0); !own) return own;
  }
  const Result<Decision> decision = DecisionOfLeg(start);
  if (!decision) return Fail(decision.error());
  const auto& [step, refusal, epoch] = *decision;
  if (!refusal.empty()) return Fail(Code::kConflict, "{}", refusal);
  if (start.step.value_or(step) == step) return step;
  return Fail(Code::kConflict, "this tile goes on from step {}, and another from step {}",
              start.step.value_or(step), step);
}

Result<Step> Outlet::Choose(const Start& start, const Notes& notes, Step cluster_end) const {
  const Step end = std::max(notes.End(), cluster_end);
  if (start.step) {
    if (start.overwrites || *start.step >= end) return *start.step;
    return Fail(Refusal("later steps have come from another file", *start.step));
  }
  if (cluster_end > notes.End()) {
    return Fail(Refusal("it has steps whose times are not known here", notes.End()));
  }
  if (notes.all().empty()) return 0;

  const Note& last = notes.all().back();
  const std::optional<Time>& time = start.note.time;
  if (!time || !last.time) {
    const auto namesake = std::ranges::find(notes.all(), start.note.path, &Note::path);
    if (namesake == notes.all().end() && last.launch == start.note.launch) return end;
    return Fail(Refusal("no time shows that this file comes after its steps",
                        namesake == notes.all().end() ? 0 : namesake->step));
  }
  const std::partial_ordering order = OrderOf(*time, *last.time);
  if (std::is_gt(order)) return end;
  const bool has_other_units = time->units != last.time->units;
  if (has_other_units && order == std::partial_ordering::unordered) {
    return Fail(Refusal(fmt::format("its times in {} cannot be compared with this file's in {}",
                                    Quoted(last.time->units), Quoted(time->units)),
                        0));
  }
  const auto repeated = std::ranges::find_if(notes.all(), [&](const Note& note) {
    return note.time && !std::is_lt(OrderOf(*note.time, *time));
  });
  const auto shown = [&](const Time& each) {
    return fmt::format("{}{}", each.value(), has_other_units ? " " + Escaped(each.units) : "");
  };
  return Fail(Refusal(fmt::format("it has reached the time {}, and this file begins at {}",
                                  shown(*last.time), shown(*time)),
                      repeated->step));
}

Error Outlet::Refusal(const std::string& why, Step rewind_to) const {
  return {Code::kConflict,
          fmt::format("it cannot continue its stream, since {}. Nothing was discarded. Use another "
                      "name or folder, or discard the steps from {} on with: sluice rewind {} {}",
                      why, rewind_to, ShellWord(stream_), rewind_to)};
}

Result<wire::StreamImage> Outlet::Image() const {
  if (client_ == nullptr) return wire::StreamImage();  // As in a new cluster.
  return client::ArchiveCalls(*client_).Read({stream_}, patience_);
}

Status Outlet::Open(Step step) {
  Result<Writer> writer = client_->OpenWriter(stream_, tile_, {process_.settings().run}, patience_);
  if (!writer) return Fail(writer.error());
  writer_ = std::move(*writer);
  has_opened_ = true;
  notes_.DropFrom(step);
  if (follows_) return {};
  return Image().and_then([&](const wire::StreamImage& image) {
    epoch_ = image.epoch;
    if (!fixed_claims_) {
      fixed_claims_ = std::make_unique<Claims>(ClaimsOf("fixed", step));
      edges_folder_ = PathInLaunch("edge", core::AttemptOf(epoch_), step);
    }
    return notes_.Rewrite(cluster(), epoch_);
  });
}

Claims Outlet::ClaimsOf(std::string_view kind, Step step) const {
  return {PathInLaunch(kind, core::AttemptOf(epoch_), step), tile_, patience_};
}

Result<bool> Outlet::Takes(const std::string& part) {
  if (const auto known = taken_.find(part); known != taken_.end()) return known->second;
  const Bytes own = Encode(tile_);
  return WordOfFirstTile(fmt::format("{}-{}", edges_folder_.native(), FileNameFor(part)), patience_,
                         [&]() -> const Bytes& { return own; })
      .map([&](const Bytes& first) { return taken_[part] = first == own; });
}

fs::path Outlet::PathInLaunch(std::string_view kind, std::uint64_t turn,
                              std::uint64_t number) const {
  return process_.folder().path() /
         fmt::format("{}-{}-{}-{}-{}", kind, FileNameFor(stream_), tiles_, turn, number);
}

Status Outlet::Put(Note note, Declaration declaration, std::span<const Source> pieces,
                   bool is_in_doubt) {
  if (Status saved = is_in_doubt ? AwaitPut() : Confirm().and_then([&] { return AwaitPut(); });
      !saved)
    return saved;
  const Step step = note.step;
  if (step < notes_.End() || !writer_) {
    return Fail(Code::kConflict, "another file has gone on with its stream, {}", Quoted(stream_));
  }
  note.cluster = cluster();
  note.epoch = epoch_;
  note.tiles = tiles_;
  note.is_in_doubt = is_in_doubt;
  if (health_ = notes_.Append(std::move(note)); !health_) return health_;
  declaration.consumers = process_.settings().consumers;
  put_ = writer_->StartPut(step, declaration, pieces, {.seal = !is_in_doubt, .timeout = patience_});
  if (is_in_doubt) in_doubt_.push_back(step);
  if (is_in_doubt && in_doubt_.size() == 1) TellOfDoubts();
  return {};
}

Status Outlet::Confirm() {
  if (in_doubt_.empty() || !writer_ || !AwaitPut()) return health_;
  for (const Step step : in_doubt_) {
    if (health_ = writer_->Put(step, {}, {.timeout = patience_}); !health_) return health_;
  }
  in_doubt_.clear();
  TellOfDoubts();
  return health_ = notes_.Confirm();
}

void Outlet::TellOfDoubts() const {
  Remark remark{fmt::format("doubt {} {}", tile_, stream_), stream_, ""};
  if (!in_doubt_.empty()) {
    remark.weight = Remark::Weight::kFailure;
    remark.text = fmt::format(
        "was closed as its program failed, so its unfinished records, from step {} on, were not "
        "delivered",
        in_doubt_.front());
  }
  process_.Tell(remark);
}

Status Outlet::AwaitPut() {
  if (put_) health_ = put_->Wait();
  put_.reset();
  return health_;
}

Status Outlet::Flush() {
  return AwaitPut().and_then([&] { return writer_ ? notes_.MarkLastSaved() : Status(); });
}

void Outlet::End(bool has_succeeded) {
  if (!writer_ || !Flush() || !has_succeeded || !Confirm()) return;
  std::ignore = writer_->Detach();  // Otherwise it counts as lost, until the stream is closed.
  writer_.reset();
}

}  // namespace sluice::netcdf
