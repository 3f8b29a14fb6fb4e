#include "archive/step_import.h"

#include <algorithm>

#include "archive/live_step.h"
#include "archive/receipts.h"
#include "archive/requests.h"
#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

// A repeat must make the same puts, so this does not follow the number of threads or parts.
constexpr std::size_t kMaxParticipants = 256;
// For room, before the other streams have their turn.
constexpr Timeout kShortWait = 200ms;

Declaration ForImporters(const Manifest& manifest, std::size_t batches) {
  const auto ranks = static_cast<Rank>(std::clamp<std::size_t>(batches, 1, kMaxParticipants));
  return core::PutSettings{ranks, Pulse::kFillTimeout, manifest.FilledBytes()}.AppliedTo(
      manifest.declaration);
}

}  // namespace

Error Unfinished() { return {Code::kIncomplete, "it was unfinished at the export"}; }

core::StepSize ImportedSize(const Manifest& manifest) {
  return {manifest.FilledBytes(), ForImporters(manifest, BatchesOf(manifest).size()).participants};
}

Result<std::unique_ptr<StepImport>> StepImport::Of(Context& context, const std::string& stream,
                                                   core::Epoch epoch, Step step,
                                                   const Index::Entry& entry) {
  if (!entry.fingerprint) return Fail(Unfinished());
  return FindSaved(context.folder, {stream, step, *entry.fingerprint}).map([&](Manifest manifest) {
    return std::make_unique<StepImport>(context, stream, epoch, step, entry, std::move(manifest));
  });
}

StepImport::StepImport(Context& context, const std::string& stream, core::Epoch epoch, Step step,
                       const Index::Entry& entry, Manifest manifest)
    : context_(context),
      options_(context.options),
      stream_(stream),
      epoch_(epoch),
      step_(step),
      entry_(entry),
      place_(PlaceOf(context.folder, {stream, step, manifest.fingerprint})),
      manifest_(std::move(manifest)),
      batches_(BatchesOf(manifest_, kChunksToPut)),
      declaration_(ForImporters(manifest_, batches_.size())) {}

Status StepImport::SendDeclaration() const {
  const auto settings = core::PutSettings::Of(manifest_.declaration);
  wire::ImportStep import{step_,        manifest_.fingerprint, entry_.attempt,  settings,
                          declaration_, entry_.releases,       largest_to_come_};
  import.export_may_fit = context_.export_may_fit;
  import.for_observers = is_for_observers_;
  import.owed_end = owed_end_;
  import.is_in_doubt = entry_.is_in_doubt;
  return context_.calls.Read({stream_, step_}, options_.patience)
      .and_then([&](const wire::StreamImage& image) {
        for (const wire::StepImage& step : image.steps) {
          if (step.fingerprint == manifest_.fingerprint) import.known_as = step.generation;
        }
        return context_.calls.Import(stream_, epoch_, std::move(import), options_.patience);
      })
      .map([](core::Epoch) {});
}

Status StepImport::Declare() {
  return SendDeclaration().map([&] {
    declared_to_fit_ = context_.export_may_fit;
    beat_.emplace(context_.pulse, stream_, epoch_,
                  wire::ContinueImport{step_, manifest_.fingerprint});
  });
}

Result<bool> StepImport::Advance(const std::function<void()>& before_seal) {
  if (!beat_) {
    const Status declared = Declare();
    if (!declared && declared.error().code == Code::kAlreadyFreed) return Skip();
    return declared.map([] { return false; });
  }
  const auto image = context_.calls.Read({stream_, step_}, options_.patience);
  if (!image) return Fail(image.error());
  if (image->steps.empty() || image->epoch != epoch_) {
    // Unless this names another end, it was completed, and has been read meanwhile.
    const Status ended = SendDeclaration();
    if (!ended && ended.error().code != Code::kAlreadyFreed) return Fail(ended.error());
    return Imported();
  }
  const wire::StepImage& step = image->steps.front();
  written_bytes_ = step.written_bytes;
  if (step.complete) return (has_put_ ? Status() : CheckReadable()).map([&] { return Imported(); });
  if (core::AttemptOf(step.put_in) != core::AttemptOf(epoch_)) {
    return Fail(Code::kConflict,
                "a rewind came before it was whole: rewind the stream to it, and give --restore");
  }
  if (has_put_) {
    return Fail(Code::kNotYet, "{} is unfinished: another part of the import has stopped",
                core::NameOf(stream_, step_));
  }
  Status put = step.has_room ? Status() : AskForRoom();
  if (put) put = Put(before_seal);
  // Another import may have completed it meanwhile.
  if (!put && put.error().code != Code::kAlreadyFreed) return Fail(put.error());
  has_put_ = true;
  return false;
}

Status StepImport::AskForRoom() {
  const Status told = context_.export_may_fit && !declared_to_fit_ ? Declare() : Status();
  return told.and_then([&] { return PutNothing({false, kShortWait}); });
}

Status StepImport::Put(const std::function<void()>& before_seal) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < declaration_.participants; ++rank) {
    if (options_.part.Has(rank)) ranks.push_back(rank);
  }
  Status put = context_.crew.Run(ranks.size(),
                                 [&](std::size_t number, const Client& client, ByteSpan buffer) {
                                   return PutShare(ranks[number], client, buffer);
                                 });
  if (!put || !options_.part.Leads()) return put;
  if (Status left = LeaveReceipts(); !left) return left;
  before_seal();
  return PutNothing({true, options_.patience});
}

Status StepImport::PutShare(Rank rank, const Client& client, ByteSpan buffer) const {
  const Writer writer = client::ArchiveCalls(client).WriterWithoutLease(stream_, epoch_, rank);
  for (std::size_t number = rank; number < batches_.size(); number += declaration_.participants) {
    Status put = PutBatch(batches_[number], writer, buffer);
    if (!put) return put;
  }
  return rank == 0 ? Status() : writer.Put(step_, declaration_, {}, {true, options_.patience});
}

Status StepImport::PutNothing(PutOptions options) const {
  return context_.calls.WriterWithoutLease(stream_, epoch_, 0)
      .Put(step_, declaration_, {}, options);
}

Status StepImport::PutBatch(const Batch& batch, const Writer& writer, ByteSpan buffer) const {
  if (Status loaded = LoadChunks(place_, manifest_, batch, buffer); !loaded) return loaded;
  for (const Chunk& chunk : batch) chunk.storage->Decode(chunk.In(buffer));
  return ForEachRequest(manifest_, batch, buffer, [&](const std::vector<Target>& targets) {
    std::vector<Source> sources;
    sources.reserve(targets.size());
    for (const Target& read : targets) {
      sources.push_back(
          {read.array, read.box, read.dtype, read.data, read.strides, read.list, read.axis});
    }
    return writer.Put(step_, declaration_, sources, {false, options_.patience});
  });
}

Status StepImport::CheckReadable() {
  std::vector<const Batch*> share;
  for (std::size_t number = 0; number < batches_.size(); ++number) {
    if (options_.part.Has(step_ + number)) share.push_back(&batches_[number]);
  }
  const auto read = [&](std::size_t number, const Client& client, ByteSpan buffer) {
    return client.OpenObserver(stream_)
        .and_then([&](const Observer& observer) {
          return OpenThoughInDoubt(observer, step_, options_.patience);
        })
        .and_then([&](const OpenStep& step) {
          return ForEachRequest(manifest_, *share[number], buffer, [&](const auto& pieces) {
            return step.Get(pieces, options_.patience);
          });
        });
  };
  Status readable = context_.crew.Run(share.size(), read);
  if (readable || readable.error().code == Code::kAlreadyFreed) return {};
  if (readable.error().code == Code::kCancelled) return readable;
  unreadable_ = true;
  readable.error().message +=
      ". The cluster cannot give its own copy: to put it anew, give --restore, which will rewind "
      "the stream to it";
  return readable;
}

bool StepImport::Finish(const std::string& line) const {
  if (options_.part.Leads()) options_.tell(line);
  return true;
}

bool StepImport::Imported() const {
  return Finish(fmt::format("Imported {}: {}{}{}", core::NameOf(stream_, step_),
                            FormatSize(manifest_.FilledBytes()),
                            entry_.is_in_doubt ? ", in doubt" : "",
                            receipt_ ? "" : ", with no receipt: " + receipt_.error().message));
}

Result<bool> StepImport::Skip() const {
  Result<bool> has_receipt = HasReceipt();
  if (!has_receipt) return has_receipt;
  if (!*has_receipt) {
    return Fail(
        Code::kConflict,
        "the cluster has freed a step of that number, and the folder has no receipt to "
        "show that it was this one; to put it anyway, rewind the stream and give --restore");
  }
  return Finish(fmt::format("Skipped {}: it was imported before, and has been freed",
                            core::NameOf(stream_, step_)));
}

Status StepImport::LeaveReceipts() {
  receipt_ = WriteReceipt(context_.folder, {stream_, step_, manifest_.fingerprint},
                          context_.cluster, core::AttemptOf(epoch_));
  if (source_ == 0) return {};
  const wire::ContinueImport receipt{step_, manifest_.fingerprint, source_};
  return context_.calls.Import(stream_, epoch_, receipt, options_.patience).map([](core::Epoch) {});
}

Result<bool> StepImport::HasReceipt() const {
  const LiveStep saved{stream_, step_, manifest_.fingerprint};
  if (ReadReceipt(context_.folder, saved, context_.cluster)) return true;
  return context_.calls.Read({stream_, step_}, options_.patience)
      .map([&](const wire::StreamImage& image) {
        return source_ != 0 && image.import_source == source_ && step_ < image.imported_to;
      });
}

}  // namespace sluice::archive
