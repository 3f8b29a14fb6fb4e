// Packed blocks, which readers and nodes unpack. Two bytes before one give its raw size, less one.
#include "fuzz/target.h"
#include "packing/unaligned.h"
#include "unit/packing/sample_blocks.h"

namespace sluice::fuzz {
namespace {

// Whatever it unpacks to also tries the packer.
bool AcceptsBlock(ByteView input) {
  if (input.size() < 9) return false;
  const ByteView packed = input.subspan(2);
  packing::SampleBlock block{
      {static_cast<DType>(packed[0]), packing::Load<std::uint16_t>(&packed[5]), 5},
      Bytes(packing::Load<std::uint16_t>(input.data()) + 1)};
  const bool taken = packing::UnpackBlock(packed, block.raw);
  const Bytes again = taken ? block.Packed() : Bytes();
  for (const packing::Kernels* kernels : packing::UsableKernels()) {
    Bytes raw(block.raw.size());
    Check(UnpackBlock(packed, raw, *kernels) == taken && raw == block.raw, "all unpack alike");
    if (again.empty()) continue;
    Check(block.Packed(*kernels) == again, "all pack alike");
    Check(UnpackBlock(again, raw, *kernels) && raw == block.raw, "every bit comes back");
  }
  return taken;
}

Corpus<Bytes> PackedBlocks() {
  Corpus<Bytes> corpus;
  for (std::uint64_t seed = 0; seed < 64; ++seed) {
    const packing::SampleBlock block = packing::SampleBlockOf(seed, 4 * kKiB);
    Bytes input = block.Packed();
    if (input.empty()) continue;
    input.insert(input.begin(), 2, std::byte{});
    packing::Store<std::uint16_t>(input.data(), block.raw.size() - 1);
    corpus.sound.push_back(input);
    corpus.refused.emplace_back(input.begin(), input.end() - 1);
  }
  return corpus;
}

}  // namespace

FuzzTarget BlockTarget() { return {"block", AcceptsBlock, PackedBlocks}; }

}  // namespace sluice::fuzz
