// Packed fragments with sound checksums but any contents, from which a node gathers a selection.
#include "fuzz/target.h"
#include "packing/packed_fragment.h"
#include "store/reply_plan.h"
#include "unit/packing/sample_fields.h"

namespace sluice::fuzz {
namespace {

struct PackedRead {
  std::vector<wire::ReadSelection::Part> parts;
  Bytes fragment;
};

// The node must give what a reader would, who unpacked all of the fragment.
bool GathersFromPacked(const PackedRead& read) {
  const std::size_t length = read.fragment.size();
  if (!store::IsFragmentLength(length)) return false;
  const wire::DataRequest request{1, wire::ReadSelection{{}, read.parts, {}, true}};
  const std::optional<store::ReplyPlan> plan = store::PlanReply(request, length);
  if (!plan) return false;
  Bytes reply(plan->reply_bytes());
  if (!store::BuildReply(request, *plan, read.fragment, reply)) return false;

  const std::optional<Bytes> unpacked = packing::UnpackedFragment(read.fragment);
  if (!unpacked) return true;
  const Bytes& raw = *unpacked;
  const wire::DataRequest of_raw{1, wire::ReadSelection{{}, read.parts}};
  Bytes expected(reply.size());
  Check(store::BuildReply(of_raw, store::PlanReply(of_raw, raw.size()).value(), raw, expected) &&
            reply == expected,
        "a selection is the same from a packed fragment as from a raw one");
  return true;
}

Corpus<PackedRead> PackedReads() {
  Corpus<PackedRead> corpus;
  for (std::uint64_t seed = 0; seed < 24; seed += 3) {
    Bytes raw(1000);
    std::vector<packing::Stretch> stretches{{{DType::kFloat64}, raw.size(), 3}};
    for (std::uint64_t more = 0; more < 3; ++more) {
      const packing::SampleBlock block = packing::SampleBlockOf(seed + more, 2 * kKiB);
      raw.insert(raw.end(), block.raw.begin(), block.raw.end());
      stretches.push_back({block.grid, block.raw.size()});
    }
    Bytes work(packing::kWorkBytes);
    const std::uint64_t runs = raw.size() / 100;
    PackedRead read{{{{1, 6, {{runs, 100}}}, 2, 6 * runs}, {{990, 11}, 0, 11}},
                    Bytes(2 * raw.size())};
    read.fragment.resize(packing::PackFragment(raw, stretches, work, read.fragment));
    corpus.sound.push_back(read);
    corpus.refused.push_back({{{{std::ssize(raw) - 1, 2}, 0, 2}}, read.fragment});
    corpus.refused.emplace_back(read).fragment.pop_back();
    corpus.refused.emplace_back(read).fragment[16] ^= std::byte{1};  // The first block's checksum.
  }
  for (const std::uint64_t row : {50U, 127U}) {  // These have bands.
    const packing::Stretch stretch{{DType::kFloat32, row, 20}, 70 * kKiB, 4 * row + 9};
    const auto pitch = static_cast<std::int64_t>(4 * row);
    const geometry::Picks columns({0, 3, 20});
    const PackedRead read{
        {{{40, 8, {{100, pitch}}}, 0, 800}, {{3, 4, {{90, pitch}, {3, 4, columns}}}, 5, 1000}},
        packing::PackedField(packing::SampleField(stretch, 1), stretch)};
    corpus.sound.push_back(read);
    corpus.refused.emplace_back(read).fragment[0] = std::byte{1};  // That format has none.
    corpus.refused.emplace_back(read).fragment.pop_back();
  }
  return corpus;
}

}  // namespace

FuzzTarget PackedFragmentTarget() {
  return StructuredTarget("packed_fragment", GathersFromPacked, PackedReads);
}

}  // namespace sluice::fuzz
