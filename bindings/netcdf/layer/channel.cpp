#include "layer/channel.h"

#include <algorithm>

#include "client/archive_calls.h"
#include "dataset/records.h"
#include "layer/process.h"

namespace sluice::netcdf {

Channel::Channel(Process& process, const Client* client, Address address)
    : process_(process),
      client_(client),
      address_(std::move(address)),
      notes_(NotesPathOf(address_.role == Address::Role::kFollower ? 0 : address_.rank)) {}

fs::path Channel::NotesPathOf(Rank tile) const {
  return Notes::PathOf(address_.notes_folder, address_.stream, tile);
}

const std::string& Channel::launch() const { return process_.settings().launch; }

Timeout Channel::patience() const { return process_.settings().patience; }

bool Channel::IsUnderWay() const { return LastNote() != nullptr && LastNote()->launch == launch(); }

bool Channel::HasFixed(Digest values) const {
  return LastNote() == nullptr || LastNote()->fixed_values == values;
}

Result<Sight> Channel::Look() const {
  if (client_ == nullptr) return Sight();
  return Sight::Of(*client_, process_.settings().cluster, address_.stream, patience());
}

Status Channel::RefreshNotes() {
  return notes_.Refresh().map(
      [&](bool has_news) { has_turn_ &= address_.role == Address::Role::kFollower || !has_news; });
}

Status Channel::Update(Address address) {
  std::ignore = AwaitPut();  // Its own file is told of a failure.
  has_turn_ &= address.tiles == address_.tiles;
  address_ = std::move(address);
  if (Status fresh = TakeBackWithheld().and_then([&] { return RefreshNotes(); }); !fresh)
    return fresh;
  // Ranks that have put a step together each see to their own part.
  if (const Note* const last = notes_.LastBefore(kMaxStep);
      last != nullptr && last->is_in_doubt && last->launch == launch() &&
      !(last->step == last_put_ && has_turn_) && in_doubt_.empty()) {
    const Status delivered =
        DeliverWithheld(process_, notes_.path()).and_then([&] { return RefreshNotes(); });
    if (!delivered) return delivered;
  }
  const bool follows = address_.role == Address::Role::kFollower;

  // A program may open its file for each record, so this does not list the stream's steps.
  const Note* const last = notes_.LastBefore(kMaxStep);
  if (client_ != nullptr && last != nullptr && last->launch == launch() &&
      (last->is_sealed() || (has_turn_ && health_ && last->step == last_put_))) {
    const auto image =
        client::ArchiveCalls(*client_).Read({address_.stream, last->step}, patience());
    if (!image) return Fail(image.error());
    if (image->epoch == notes_.legs().back().epoch) {
      standing_ = {notes_.End(), Kinship::kLastLeg};
      was_rewound_ = false;
      return {};
    }
  }
  return Look().and_then([&](const Sight& sight) {
    has_turn_ &= follows || sight.image.epoch == epoch_;
    return Judge(sight);
  });
}

Claims Channel::ClaimsOf(std::string_view kind, Step step) const {
  return {PathInLaunch(kind, core::AttemptOf(epoch_), step), address_.rank};
}

Result<bool> Channel::Takes(const std::string& part) {
  if (const auto known = taken_.find(part); known != taken_.end()) return known->second;
  Bytes own = Encode(address_.rank);
  return WordOfFirstTile(fmt::format("{}-{}", edges_folder_.native(), FileNameFor(part)),
                         [&] { return own; })
      .map([&](const Bytes& first) { return taken_[part] = first == own; });
}

Status Channel::CompareEdge(const std::string& part, StepRange steps, Digest digest) const {
  using Word = std::pair<Rank, Digest>;
  const fs::path path =
      fmt::format("{}-{}-{}", PathInLaunch("sums", core::AttemptOf(epoch_), steps.first).native(),
                  steps.last, FileNameFor(part));
  return WordOfFirstTile(path, [&] { return Encode(Word(address_.rank, digest)); })
      .and_then([](const Bytes& word) { return Decode<Word>(word); })
      .and_then([&](const Word& first) -> Status {
        if (first.second == digest || first.first == address_.rank) return {};
        return Fail(Code::kConflict,
                    "tiles {} and {}, counting from 0, have different values on the edge that they "
                    "share, and steps {} to {} have only one's. Give a pattern that leaves these "
                    "files out",
                    first.first, address_.rank, steps.first, steps.last);
      });
}

fs::path Channel::StreamsPathInLaunch(std::string_view kind) const {
  return process_.folder().path() / fmt::format("{}-{}", kind, FileNameFor(address_.stream));
}

fs::path Channel::PathInLaunch(std::string_view kind, std::uint64_t turn,
                               std::uint64_t number) const {
  return fmt::format("{}-{}-{}-{}", StreamsPathInLaunch(kind).native(), address_.tiles, turn,
                     number);
}

Status Channel::MakeWayFor(Step step, bool is_in_doubt) {
  Status saved =
      (is_in_doubt ? TakeBackWithheld() : Confirm()).and_then([&] { return AwaitPut(); });
  if (!saved) return saved;
  if (step >= notes_.End() && writer_ && has_turn_) return {};
  return Fail(Code::kConflict,
              "its stream, {}, has been rewound, or another file has gone on with it",
              Quoted(address_.stream));
}

Status Channel::Put(Note note, Declaration declaration, std::span<const Source> pieces) {
  const Step step = note.step;
  const bool is_in_doubt = note.is_in_doubt;
  note.tiles = address_.tiles;
  if (address_.role == Address::Role::kFollower) {
    notes_.Remember(std::move(note));
  } else {
    Notes::Names names;
    for (const ArraySpec& array : declaration.arrays) names.all.push_back(array.name);
    std::vector<Notes::Entry> entries;
    note.names = notes_.Name(std::move(names), entries);
    entries.emplace_back(std::move(note));
    if (health_ = notes_.Append(std::move(entries)); !health_) return health_;
  }
  standing_.end = step + 1;
  last_put_ = step;
  declaration.consumers = process_.settings().consumers;
  put_ = writer_.value().StartPut(step, declaration, pieces,
                                  {.seal = !is_in_doubt, .timeout = patience()});
  if (is_in_doubt) in_doubt_.push_back(step);
  if (is_in_doubt && in_doubt_.size() == 1) TellOfDoubts();
  return {};
}

Status Channel::AwaitPut() {
  if (!put_) return health_;
  health_ = put_->Wait();
  put_.reset();
  if (!health_ || address_.role != Address::Role::kWriter) return health_;
  const Step step = last_put_.value();
  const std::uint64_t fingerprint = client::ArchiveCalls::FingerprintOf(writer_.value(), step);
  return health_ = notes_.Append({Notes::Saved{step, fingerprint, in_doubt_.empty()}});
}

Status Channel::Flush() {
  return health_ = AwaitPut().and_then([&] { return notes_.Sync(); });
}

Status Channel::Confirm() {
  if (in_doubt_.empty() || !writer_ || !AwaitPut()) return health_;
  // It stays until the end, since a pool may end this process at any moment.
  const Result<std::optional<WithheldFile>> withheld = TakeWithheld();
  if (!withheld) return health_ = Fail(withheld.error());
  if (in_doubt_.empty()) return {};
  std::vector<Notes::Entry> sealed;
  for (const Step step : in_doubt_) {
    if (health_ = writer_->Put(step, {}, {.timeout = patience()}); !health_) return health_;
    if (address_.role == Address::Role::kWriter) sealed.emplace_back(Notes::Saved{step});
  }
  health_ = notes_.Append(std::move(sealed)).and_then([&] { return notes_.Sync(); });
  if (!health_) return health_;
  in_doubt_.clear();
  TellOfDoubts();
  return *withheld ? (*withheld)->Remove() : Status();
}

Status Channel::Withhold() {
  if (in_doubt_.size() != 1 || withholds_ || !AwaitPut()) return health_;
  const Step step = in_doubt_.front();
  const Result<std::uint64_t> fixed =
      client::ArchiveCalls::Withhold(writer_.value(), step, patience());
  if (!fixed) return health_ = Fail(fixed.error());
  const Withheld part{
      .closer = process_.name(),
      .stream = address_.stream,
      .rank = address_.rank,
      .step = step,
      .fingerprint = client::ArchiveCalls::FingerprintOf(*writer_, step),
      .fixed = *fixed,
      .notes = address_.role == Address::Role::kWriter ? notes_.path().native() : "",
      .delivered = RemarkOfNoDoubts()};
  return process_.GiveLifeSign()
      .and_then([&] { return WriteItems(WithheldPath(), std::vector{part}, Writing::kReplace); })
      .map([&] { withholds_ = true; });
}

fs::path Channel::WithheldPath() const {
  return WithheldFile::FolderOf(process_.folder(), notes_.path()) /
         WithheldFile::NameOf(process_.name(), address_.rank);
}

Result<std::optional<WithheldFile>> Channel::TakeWithheld() {
  if (!std::exchange(withholds_, false)) return std::nullopt;
  Result<std::optional<WithheldFile>> file = WithheldFile::Take(WithheldPath());
  if (!file || *file) return file;
  in_doubt_.clear();
  if (address_.role == Address::Role::kFollower) return file;
  // The word of the seal does not end this writer's turn, but any more does.
  const auto reach = [&] { return std::pair(notes_.End(), notes_.legs().size()); };
  const auto before = reach();
  if (const Result<bool> read = notes_.Refresh(); !read) return Fail(read.error());
  has_turn_ &= reach() == before;
  return file;
}

Status Channel::TakeBackWithheld() {
  return TakeWithheld().and_then(
      [](const std::optional<WithheldFile>& file) { return file ? file->Remove() : Status(); });
}

Remark Channel::RemarkOfNoDoubts() const {
  return {fmt::format("doubt {} {}", address_.rank, address_.stream), address_.stream, ""};
}

void Channel::TellOfDoubts() const {
  Remark remark = RemarkOfNoDoubts();
  if (!in_doubt_.empty()) {
    remark.weight = Remark::Weight::kFailure;
    remark.text = fmt::format(
        "was closed by a process that did not then end with 0, so its unfinished records, from "
        "step {} on, were not delivered. If they are so on purpose, give the rule complete = close",
        in_doubt_.front());
  }
  process_.Tell(remark);
}

void Channel::End(bool has_succeeded) {
  if (!has_succeeded) std::ignore = TakeBackWithheld();  // SIGTERM may yet overtake the exit.
  if (!writer_ || !Flush() || !has_succeeded || !Confirm()) return;
  std::ignore = writer_->Detach();  // Otherwise it counts as lost, until the stream is closed.
  writer_.reset();
  fixed_claims_.reset();
  has_turn_ = false;
}

Result<std::shared_ptr<Channel>> Channels::For(Process& process, Address address) {
  const std::uint64_t key = HashOf(dataset::ChecksumOfText(address.stream),
                                   dataset::ChecksumOfText(address.notes_folder.native()),
                                   address.rank, static_cast<std::uint64_t>(address.role));
  if (const auto known = std::ranges::find(held_, key, &Held::key); known != held_.end()) {
    held_.splice(held_.begin(), held_, known);
  } else {
    const Result<const Client*> client =
        process.settings().cluster_file.empty()
            ? nullptr
            : process.ClusterName().and_then([&](const auto&) { return process.Connected(); });
    if (!client) return Fail(client.error());
    held_.push_front(
        {key, let_go_.erase(key) > 0, std::make_shared<Channel>(process, *client, address)});
  }
  std::shared_ptr<Channel> channel = held_.front().channel;
  LetIdleOnesGo(address.role == Address::Role::kReader);
  return channel->Update(std::move(address)).map([&] { return std::move(channel); });
}

void Channels::LetIdleOnesGo(bool readers) {
  constexpr std::size_t kMostIdleWriters = 8;
  constexpr std::size_t kMostIdleNotes = 256;
  std::size_t idle = 0;
  for (auto held = held_.begin(); held != held_.end();) {
    Channel& channel = *held->channel;
    const bool is_idle = held->channel.use_count() == 1 && !channel.has_doubts() &&
                         (channel.address().role == Address::Role::kReader) == readers;
    idle += is_idle && held->recurs ? 1 : 0;
    if (is_idle && (!held->recurs || idle > kMostIdleWriters)) channel.End(true);
    if (is_idle && (!held->recurs || idle > kMostIdleNotes)) {
      let_go_.insert(held->key);
      held = held_.erase(held);
    } else {
      ++held;
    }
  }
}

void Channels::Confirm() {
  for (const Held& held : held_) {
    if (const Status sealed = held.channel->Confirm(); !sealed) Say(sealed.error().message);
  }
}

void Channels::End(bool has_succeeded) {
  for (const Held& held : held_) held.channel->End(has_succeeded);
}

}  // namespace sluice::netcdf
