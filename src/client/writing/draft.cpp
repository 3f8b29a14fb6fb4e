#include "client/writing/draft.h"

#include <algorithm>
#include <ranges>

#include "client/pieces/sorted_list.h"
#include "client/writing/batch.h"
#include "client/writing/contents.h"
#include "client/writing/put_buffer.h"
#include "client/writing/settling.h"

namespace sluice::client {
namespace {

constexpr std::uint64_t kBufferBytes = kMostBatchBytes;
// About what describing a piece takes.
constexpr std::uint64_t kBytesOfEachPart = kBufferBytes / kMostInBatch;

void PointAt(ByteView copy, PutContents& contents) {
  for (transfer::PutJob::Part& part : contents.parts) {
    part = {.base = copy.data(), .pattern = {.run_bytes = part.pattern.bytes()}, .grid = part.grid};
    copy = copy.subspan(part.pattern.run_bytes);
  }
}

}  // namespace

std::uint64_t DraftState::Held::cost() const {
  if (call.buffer) return 0;
  const std::size_t parts = call.bundle ? call.bundle->size() : call.contents->parts.size();
  return BytesInBatch(call) + kBytesOfEachPart * std::max<std::size_t>(parts, 1);
}

Status DraftState::CheckTakesMore() const {
  if (has_ended()) return Fail(WhyEnded());
  if (!sealed_ && seals_running_ == 0) return {};
  return Fail(Code::kInvalidArgument, "the draft of step {} {}, and takes no more", step_,
              sealed_ ? "has sealed" : "is sealing");
}

Status DraftState::TakesMore() const {
  const std::scoped_lock lock(mutex_);
  return CheckTakesMore();
}

Result<DraftState::Next> DraftState::Hold(std::span<const Source> pieces) {
  const std::scoped_lock lock(mutex_);
  if (Status takes = CheckTakesMore(); !takes) return Fail(std::move(takes.error()));
  active_ = true;
  Result<Next> next = TryToHold(pieces);
  if (!next) end_ = next.error();
  if (next == Next::kPut || next == Next::kSend) BeginSpell();
  if (next == Next::kPut) {
    announced_ = true;
    bytes_since_put_ = 0;
  }
  return next;
}

Result<DraftState::Next> DraftState::TryToHold(std::span<const Source> pieces) {
  if (pieces.empty()) return Next::kNothing;
  // How much has been saved meanwhile depends on timing, which must not decide where a spell ends.
  const std::uint64_t taken = std::max(held_bytes_, joins_ ? bytes_since_put_ : 0);
  // The writer keeps fixed arrays, on the loop.
  if (!schema_ || !AreSmall(pieces) || HasFixed(*schema_, pieces) ||
      taken + kMostSmallPutBytes + kBytesOfEachPart * pieces.size() > kBufferBytes) {
    return Next::kPut;
  }
  if (!TryToBundle(pieces)) {
    Result<std::optional<Held>> held = CopyOf(pieces);
    if (!held) return Fail(std::move(held.error()));
    if (!*held) return Next::kPut;
    joins_ = joins_ || (*held)->call.joinable;
    Append(**std::move(held));
  }
  const bool is_first = !std::exchange(announced_, true);
  if (unsent_bytes_ < kBufferBytes / 2) return is_first ? Next::kAnnounce : Next::kNothing;
  return Next::kSend;
}

bool DraftState::TryToBundle(std::span<const Source> pieces) {
  if (open_) {
    const std::uint64_t before = open_->bytes();
    if (!open_->Take(pieces)) return false;
    Count(open_->bytes() - before + kBytesOfEachPart);
    return true;
  }
  std::shared_ptr<Bundle> bundle = Bundle::Of(schema_, pieces, Bundle::Memory::kCopied);
  if (!bundle) return false;
  Append({Bundle::CallOf(bundle, step_)});
  serial_ += kMostInBatch;  // For its puts, if they are parted.
  open_ = std::move(bundle);
  return true;
}

Result<std::optional<DraftState::Held>> DraftState::CopyOf(std::span<const Source> pieces) const {
  Held held{{step_, schema_, {pieces.begin(), pieces.end()}, /*seal=*/false}};
  held.places = UnsavedPuts::PlacesOf(held.call.pieces);
  Result<PutContents> contents = ArrangePut(held.call, participant_);
  if (!contents) return Fail(std::move(contents.error()));
  const std::uint64_t bytes = core::BytesOf(contents->layout);
  if (contents->may_overlap || bytes > kMostSmallPutBytes) return std::nullopt;
  const auto copy = std::make_shared<Bytes>(bytes);
  if (Status sound = CopyBytes(*contents, *copy); !sound) return Fail(sound.error());
  PointAt(*copy, *contents);
  held.call.memory = copy;
  if (pieces.size() == 1 && contents->head) {
    held.call.joinable = {spell_, pieces[0].list.sorted().name,
                          schema_->Find(pieces[0].array).value()};
  }
  if (!schema_->has_fixed()) held.call.pieces = std::vector<Source>();  // Or it may be cut anew.
  held.call.contents = std::make_shared<const PutContents>(*std::move(contents));
  return held;
}

void DraftState::Unbundle() {
  const std::scoped_lock lock(mutex_);
  const PutCall& whole = held_.front().call;
  std::vector<Held> parted;
  for (std::size_t index = 0; index < whole.bundle->size(); ++index) {
    const Source piece = whole.bundle->PieceAt(index);
    parted.push_back(CopyOf({&piece, 1}).value().value());
    parted.back().call.serial = whole.serial + index;
    parted.back().counted = parted.back().cost();
  }
  held_.pop_front();
  std::ranges::move(std::views::reverse(parted), std::front_inserter(held_));
}

void DraftState::Append(Held held) {
  held.call.serial = serial_++;
  held.counted = held.cost();
  Count(held.counted);
  held_.push_back(std::move(held));
}

void DraftState::Count(std::uint64_t cost) {
  held_bytes_ += cost;
  unsent_bytes_ += cost;
  bytes_since_put_ += cost;
}

void DraftState::EndSpell() {
  const std::scoped_lock lock(mutex_);
  BeginSpell();
}

void DraftState::BeginSpell() {
  spell_ = serial_;
  unsent_bytes_ = 0;
}

PutCall DraftState::CallOf(std::shared_ptr<DraftState> draft, std::vector<Source> pieces,
                           bool seal) {
  const std::scoped_lock lock(draft->mutex_);
  return {.step = draft->step_,
          .schema = draft->schema_,
          .pieces = std::move(pieces),
          .seal = seal,
          .serial = UINT64_MAX,  // It follows all that are held.
          .draft = draft};
}

void DraftState::End(Error why) {
  const std::scoped_lock lock(mutex_);
  if (!has_ended() && !sealed_) end_ = std::move(why);
}

void DraftState::Drop() noexcept {
  const std::scoped_lock lock(mutex_);
  dropped_ = true;
}

Error DraftState::WhyEnded() const {
  if (end_) return *end_;
  return {Code::kInvalidArgument,
          fmt::format("the draft of step {} was dropped, or one of its adds had a wrong argument: "
                      "begin the step again",
                      step_)};
}

Status DraftState::Standing() const {
  const std::scoped_lock lock(mutex_);
  return has_ended() ? Status(Fail(WhyEnded())) : Status();
}

bool DraftState::sealed() const {
  const std::scoped_lock lock(mutex_);
  return sealed_;
}

bool DraftState::WasRefused() const {
  const std::scoped_lock lock(mutex_);
  return end_.has_value();
}

bool DraftState::IsUnsettled() const {
  const std::scoped_lock lock(mutex_);
  return has_ended() || !held_.empty();
}

bool DraftState::HoldsUnawares() const {
  const std::scoped_lock lock(mutex_);
  return !held_.empty() && !has_ended() && !seal_failed_;
}

bool DraftState::TakeActivity() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(active_, false);
}

void DraftState::NoteBegun(const PutCall& call) {
  const std::scoped_lock lock(mutex_);
  if (!call.seal) return;
  BeginSpell();
  ++seals_running_;
}

void DraftState::NoteEnded(PutCall call, const std::optional<Status>& outcome) {
  const std::scoped_lock lock(mutex_);
  const bool saved = outcome && *outcome;
  if (call.seal) {
    --seals_running_;
    (saved ? sealed_ : seal_failed_) = true;
  }
  if (saved || has_ended() || sealed_) return;
  if (outcome && IsRefusalForGood(outcome->error())) {
    end_ = outcome->error();
  } else if (call.buffer && call.buffer->copied()) {
    // Its caller has its arrays back, so it is for the draft to repeat it.
    Bytes places = UnsavedPuts::PlacesOf(call.pieces);
    call.draft = nullptr;
    Append({std::move(call), std::move(places)});
  }
}

void DraftState::Learn(std::shared_ptr<const Schema> schema) {
  const std::scoped_lock lock(mutex_);
  if (!schema_) schema_ = std::move(schema);
}

std::uint64_t DraftState::adds() const {
  const std::scoped_lock lock(mutex_);
  return serial_;
}

std::vector<PutCall*> DraftState::Unsaved(std::size_t most) {
  const std::scoped_lock lock(mutex_);
  std::vector<PutCall*> calls;
  for (auto held = held_.begin(); held != held_.end() && calls.size() < most; ++held) {
    if (held->call.joinable && held->call.serial >= spell_) break;
    if (!held->call.saved) calls.push_back(&held->call);
    if (held->call.bundle == open_) open_ = nullptr;
  }
  return calls;
}

PastPut::Contents DraftState::FirstContents() const {
  const std::scoped_lock lock(mutex_);
  const auto first =
      std::ranges::find(held_, false, [](const Held& held) { return held.call.saved; });
  return first != held_.end() ? first->call.contents : nullptr;
}

void DraftState::FreeSaved(UnsavedPuts& unsaved) {
  const std::scoped_lock lock(mutex_);
  for (; !held_.empty() && held_.front().call.saved; held_.pop_front()) {
    const Held& held = held_.front();
    if (unsaved.HasFailures(step_)) unsaved.NoteSaved(step_, held.Places());
    held_bytes_ -= held.call.bundle ? held.cost() : held.counted;
    if (held.call.buffer) held.call.buffer->Empty();
  }
}

void DraftState::NoteUnsavedIn(UnsavedPuts& unsaved) const {
  const std::scoped_lock lock(mutex_);
  for (const Held& held : held_) {
    if (held.call.saved || !held.call.valid) continue;
    unsaved.NoteFailed(step_, held.Places(), /*is_of_many=*/held.call.bundle != nullptr, refusal);
  }
}

void DraftState::NoteUnmadeIn(WriterState& writer) const {
  const std::scoped_lock lock(mutex_);
  if (end_ && schema_ && !IsStepOver(*end_)) NoteUnmade(writer, step_, schema_);
}

bool AwaitsDraft(const WriterState& writer, Step step) {
  const auto draft = writer.drafts.find(step);
  return draft != writer.drafts.end() && draft->second->IsUnsettled();
}

}  // namespace sluice::client
