// Packs a smooth field with the kernels of a processor without AVX2. With an argument, it traps
// every floating-point exception meanwhile, as a model's debugging build does.
#include <cfenv>
#include <cmath>
#include <vector>

#include "packing/block_codec.h"

int main(int count, char** /*arguments*/) {
  using namespace sluice;
  std::vector<float> field(packing::kMaxBlockBytes / sizeof(float));
  for (std::size_t at = 0; at < field.size(); ++at) field[at] = 15 * std::sin(0.01 * at);
  const ByteView raw = std::as_bytes(std::span(field));
  Bytes packed(packing::RoomToPack(raw.size()));

  if (count > 1) feenableexcept(FE_ALL_EXCEPT);
  return packing::PackBlock(raw, {DType::kFloat32, 128, 128}, packed,
                            *packing::UsableKernels().back()) == 0;
}
