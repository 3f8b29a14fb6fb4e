#include "client/writing/put_buffer.h"

#include <algorithm>

#include "protocol/listing.h"
#include "transfer/memory/packed_copy.h"
#include "transfer/parallel_path.h"

namespace sluice::client {
namespace {

// What a thread copies before the loop turns to its other work. Several have first to be started.
constexpr std::uint64_t kLoneSpellBytes = kMiB;
constexpr std::uint64_t kSharedSpellBytes = 8 * kMiB;

PutContents ReadingFrom(const std::shared_ptr<const transfer::PackedCopy>& copy,
                        PutContents contents) {
  std::uint64_t offset = 0;
  for (transfer::PutJob::Part& part : contents.parts) {
    const std::uint64_t bytes = part.pattern.bytes();
    part = {.pattern = {.offset = static_cast<std::int64_t>(offset), .run_bytes = bytes},
            .grid = part.grid,
            .copy = copy};
    offset += bytes;
  }
  return contents;
}

// Those of the fixed pieces that the caller did not give.
std::uint64_t AddedBytes(const FixedLoad& load) {
  const auto bytes = [](const FixedGroup& pieces) {
    std::uint64_t all = 0;
    for (const std::shared_ptr<FixedPiece>& kept : pieces)
      all += kept->is_shared ? 0 : kept->values.size();
    return all;
  };
  const std::uint64_t all = bytes(load.cut.pieces);
  return all - std::min(all, load.gift ? bytes(load.gift->pieces) : 0);
}

bool HaveSameBytes(const transfer::PutJob::Part& one, const transfer::PutJob::Part& other) {
  Bytes ours;
  Bytes theirs;
  const std::uint64_t bytes = one.pattern.bytes();
  for (std::uint64_t done = 0; done < bytes && ours == theirs; done += ours.size()) {
    ours.resize(std::min(kLoneSpellBytes, bytes - done));
    theirs.resize(ours.size());
    one.Gather(done, ours);
    other.Gather(done, theirs);
  }
  return ours == theirs;
}

}  // namespace

void PutBuffer::NoteAwaited() { threads_ = transfer::Parallelism::OfThisProcess().most_threads; }

io::Coroutine<Status> PutBuffer::Fill(Means means, transfer::Errand& errand, PutCall call) {
  Check(!copied_, "arrays that were given back are not read again");
  const std::uint64_t bytes = core::BytesOf(call.contents->layout);
  const StripePolicy usual;
  const Striping likely =
      means.path.StripingFor(bytes).value_or(Striping::For(bytes, usual.data, usual));
  // The caller cannot know what its index lists take, so its bound is for the values alone.
  const std::uint64_t added = call.fixed ? AddedBytes(*call.fixed) : 0;
  const std::uint64_t room =
      std::min(std::min(bytes_, bytes) + added, bytes) + core::TableBytesOf(call.contents->layout);
  const auto copy =
      std::make_shared<transfer::PackedCopy>(call.contents->parts, likely.fragment_bytes, room,
                                             means.packing != transfer::Packing::kNever);
  while (copy->CopyMore(threads_ > 1 ? kSharedSpellBytes : kLoneSpellBytes, threads_)) {
    errand.NoteMoved(means.loop.Now());
    io::Signal<bool> turned;
    means.loop.Post([wake = turned.Setter()] { wake(true); });
    co_await turned;
  }
  if (Status sound = call.contents->TakeFlaws(); !sound) co_return sound;
  if (!copy->whole()) uncopied_ = call.contents;
  call.contents = std::make_shared<const PutContents>(ReadingFrom(copy, *call.contents));
  call.buffer = nullptr;
  call.draft = nullptr;  // It may come to own this.
  filled_ = std::move(call);
  copied_ = copy->whole();
  if (copied_ && on_copied_) on_copied_();
  co_return Status();
}

void PutBuffer::StandIn(PutCall& call) const {
  const PutCall& filled = filled_.value();
  call.schema = filled.schema;
  call.pieces = filled.pieces;
  call.shared = filled.shared;
  call.fixed = filled.fixed;
  call.contents = filled.contents;
}

std::optional<Step> PutBuffer::UnseenStep() const {
  if (!copied_ || !filled_ || end_seen_) return std::nullopt;
  return filled_->step;
}

Status PutBuffer::CheckRepeatedBy(const PutCall& call) const {
  if (!awaits_retry_ || !copied_ || !filled_ || filled_->step != call.step ||
      filled_->contents->packed.digest != call.contents->packed.digest ||
      std::ranges::equal(filled_->contents->parts, call.contents->parts, HaveSameBytes)) {
    return {};
  }
  return Fail(Code::kConflict,
              "an earlier put of these boxes failed after its arrays were copied, and had other "
              "values: retry that put, or free it first to give its values up");
}

Status PutBuffer::TakeFlaws() const { return uncopied_ ? uncopied_->TakeFlaws() : Status(); }

Status CheckBuffers(const WriterState& writer, const PutCall& call) {
  for (const std::weak_ptr<const PutBuffer>& held : writer.buffers) {
    const std::shared_ptr<const PutBuffer> earlier = held.lock();
    if (!earlier || earlier == call.buffer || call.bundle) continue;
    if (Status same = earlier->CheckRepeatedBy(call); !same) return same;
  }
  return {};
}

}  // namespace sluice::client
