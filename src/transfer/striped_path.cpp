#include "transfer/combining/combined_gets.h"
#include "transfer/jobs/transfer.h"
#include "transfer/links/consultation.h"
#include "transfer/links/second_opinion.h"
#include "transfer/memory/converted.h"
#include "transfer/memory/packed_copy.h"
#include "transfer/stripes/encoder.h"
#include "transfer/stripes/put.h"
#include "transfer/stripes/recover.h"

namespace sluice::transfer {
namespace {

class StripedDataPath final : public DataPath {
 public:
  StripedDataPath(io::Loop& loop, wire::Credentials credentials)
      : context_(loop, std::move(credentials)) {}

  void SetMap(const ClusterMap& map) override {
    context_.links.SetMap(map);
    context_.flow.SetPolicy(map.policy);
    context_.placer.OnNewMap();
  }

  void Suspect(NodeId node) override { context_.links.Suspect(node); }
  [[nodiscard]] bool Suspected(NodeId node) const override {
    return context_.links.StandingOf(node) == Standing::kSuspect;
  }
  std::unique_ptr<Transfer> AskWhoIsShunned(NodeId doubted, OnShunning done) override {
    return StartSecondOpinion(context_.links, doubted, std::move(done));
  }

  std::unique_ptr<Transfer> Consult(ConsultJob job, Done<Bytes> done) override {
    return StartConsultation(context_.loop, context_.links, std::move(job), std::move(done));
  }

  [[nodiscard]] Result<Striping> StripingFor(std::uint64_t bytes) const override {
    return context_.placer.Plan(bytes);
  }

  std::shared_ptr<const EncodedPut> EncodeAhead(std::span<const PutJob::Part> parts) override {
    if (parts.size() != 1 || !encoded_ahead_.expired()) return nullptr;
    const Result<Striping> striping = StripingFor(parts.front().pattern.bytes());
    auto encoded = striping ? EncodeWhole(parts.front(), *striping, context_.scratch) : nullptr;
    encoded_ahead_ = encoded;
    return encoded;
  }

  std::unique_ptr<Transfer> Put(PutJob job, Done<StoredPut> done) override {
    return StartPut(context_, std::move(job), std::move(done));
  }

  std::unique_ptr<Transfer> DigestOnly(PutJob job, Done<Digest> done) override {
    return StartDigest(context_, std::move(job), std::move(done));
  }

  std::unique_ptr<Transfer> Get(GetJob job, Done<void> done) override {
    return gets_.Start(std::move(job), std::move(done));
  }

  std::unique_ptr<Transfer> Recover(RecoverJob job, Done<SharedBody> done) override {
    return StartRecover(context_, std::move(job), std::move(done));
  }

 private:
  Context context_;
  CombinedGets gets_{context_};
  std::weak_ptr<const EncodedPut> encoded_ahead_;
};

// The copy has just those values.
void ConvertFromCopy(const Converted& values, const PackedCopy& copy, std::uint64_t from,
                     ByteSpan out) {
  const std::size_t given = values.conversion.in_bytes();
  const std::size_t stored = values.conversion.out_bytes();
  Bytes elements((DivideUp(from + out.size(), stored) - from / stored) * given);
  copy.Gather(from / stored * given, elements);
  values.Gather(elements.data(), from % stored, out);
}

}  // namespace

void PutJob::Part::Gather(std::uint64_t from, ByteSpan out) const {
  if (converted && copy) return ConvertFromCopy(*converted, *copy, from, out);
  if (converted) return converted->Gather(base, from, out);
  if (copy) return copy->Gather(pattern.offset + from, out);
  geometry::Gather(base, pattern, from, out);
}

std::uint64_t PutJob::bytes() const {
  std::uint64_t total = 0;
  for (const Part& part : parts) total += part.pattern.bytes();
  return total;
}

std::uint64_t GetJob::bytes() const {
  std::uint64_t total = 0;
  for (const Part& part : parts) total += part.end() - part.from;
  return total;
}

std::pair<Bytes, Digest> Pack(std::span<const PutJob::Part> parts) {
  Bytes packed;
  for (const PutJob::Part& part : parts) {
    packed.resize(packed.size() + part.pattern.bytes());
    part.Gather(0, ByteSpan(packed).last(part.pattern.bytes()));
  }
  const Digest digest = Fragment(packed).DigestAt(0);
  return {std::move(packed), digest};
}

std::unique_ptr<DataPath> DataPath::Create(io::Loop& loop, wire::Credentials credentials) {
  return std::make_unique<StripedDataPath>(loop, std::move(credentials));
}

}  // namespace sluice::transfer
