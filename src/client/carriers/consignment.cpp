#include "client/carriers/consignment.h"

#include <algorithm>

#include "transfer/memory/put_bytes.h"

namespace sluice::client {
namespace {

// Every field is named, so that a new one cannot be left behind unnoticed.
core::Member MemberOf(const wire::Commit& commit) {
  const auto& [step, participant, seal, generation, layout, contents, placement, receipts, as_of,
               declared, checked, shared, lists_lost, author, spent_ms, fixed] = commit;
  return {.participant = participant,
          .seal = seal,
          .layout = layout,
          .contents = contents,
          .shared = shared,
          .author = author,
          .spent_ms = spent_ms,
          .fixed = fixed};
}

// The checksums are made before the bytes reach the hold, where anybody might change them. Gives
// the put's digest, for which its last block is not padded.
Digest Stow(const transfer::PutJob& job, ByteSpan berth, ByteSpan checksums) {
  std::array<std::byte, 4 * kBlockBytes> room;
  transfer::GrowingScratch unused;
  const transfer::PutBytes bytes(job.parts, unused);
  Digest digest;
  for (std::uint64_t offset = 0; offset < berth.size(); offset += room.size()) {
    const ByteSpan blocks = ByteSpan(room).first(std::min(room.size(), berth.size() - offset));
    const ByteSpan values = blocks.first(std::min(blocks.size(), bytes.size() - offset));
    const ByteSpan sums = checksums.subspan(ChecksumBytes(offset), ChecksumBytes(blocks.size()));
    bytes.Gather(offset, values);
    WriteChecksums(values, sums);
    digest = transfer::Combine(digest, transfer::DigestOfBlocks(sums, offset));
    if (values.size() < blocks.size()) {
      std::ranges::fill(blocks.subspan(values.size()), std::byte{0});
      WriteChecksums(blocks, sums);
    }
    std::ranges::copy(blocks, &berth[offset]);
  }
  return digest;
}

}  // namespace

Destination Destination::Of(const PreparedPut& put) {
  const wire::Commit& commit = put.commit;
  return {put.stream, put.epoch, put.life, commit.step, commit.generation, commit.declared};
}

Result<std::optional<Label>> Consign(const PreparedPut& put, transfer::Hold& hold) {
  const transfer::PutJob& job = put.job.value();
  const std::uint64_t bytes = job.bytes();
  Label label{Destination::Of(put), put.commit.as_of, {}, {}, {}, {}};
  label.berth = hold.Take(RoundUp(bytes, kBlockBytes));
  const ByteSpan berth = hold.BytesOf(label.berth);
  if (berth.empty()) return std::nullopt;

  label.checksums.resize(ChecksumBytes(bytes));
  put.commit.contents = Stow(job, berth, label.checksums);
  if (Status judged = put.on_stored({}); !judged) return Fail(std::move(judged.error()));
  label.member = MemberOf(put.commit);
  for (const transfer::PutJob::Part& part : job.parts) {
    label.runs.push_back({part.pattern.bytes(), part.grid});
  }
  if (berth.size() > bytes) label.runs.push_back({berth.size() - bytes, {}});
  return label;
}

Load::Load(const transfer::Hold& hold, Destination destination)
    : hold_(hold),
      destination_(std::move(destination)),
      batch_{.step = destination_.step,
             .generation = destination_.generation,
             .declared = destination_.declared} {}

bool Load::Add(Label label) {
  ByteView berth = hold_.BytesOf(label.berth);
  std::uint64_t left = berth.size();
  for (const Label::Run& run : label.runs) {
    if (run.bytes > left) return false;
    left -= run.bytes;
  }
  if (berth.empty() || left > 0 || berth.size() % kBlockBytes != 0 ||
      label.checksums.size() != ChecksumBytes(berth.size()) || label.destination != destination_) {
    return false;
  }

  batch_.as_of = std::min(batch_.as_of, label.as_of);
  batch_.members.emplace_back(std::move(label.member)).start = bytes_;
  digest_ = transfer::Combine(digest_, transfer::DigestOfBlocks(label.checksums, bytes_));
  bytes_ += berth.size();
  for (const auto& [length, grid] : label.runs) {
    parts_.push_back(
        {.base = berth.data(), .pattern = {.run_bytes = length}, .may_change = true, .grid = grid});
    berth = berth.subspan(length);
  }
  return true;
}

wire::StreamCommand Load::TakeCommand(transfer::StoredPut stored) {
  batch_.placement = core::Pack(stored.placement);
  batch_.receipts = std::move(stored.receipts);
  return {destination_.stream, destination_.epoch, std::move(batch_), destination_.life};
}

}  // namespace sluice::client
