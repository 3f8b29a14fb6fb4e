// Times the block codec on one core: `pack_blocks [--keep-bits N] FILE.npy...`. See README.md.
#include <ctime>
#include <fstream>
#include <regex>

#include <CLI/CLI.hpp>

#include "packing/block_codec.h"
#include "packing/conversion.h"
#include "packing/kernels/kernels.h"

namespace sluice::packing {
namespace {

struct Block {
  Grid grid;
  Bytes raw;
  Bytes packed{};
};

void AddBlocks(const std::string& path, std::uint32_t keep_bits, std::vector<Block>& blocks) {
  std::ifstream file(path, std::ios::binary);
  std::string header;
  std::getline(file.ignore(10), header);
  const std::regex form(R"('<f([48])', 'fortran_order': False, 'shape': \((?:(\d+), )*(\d+),?\))");
  std::smatch found;
  if (!std::regex_search(header, found, form)) {
    throw CLI::ValidationError(path, "is no .npy file of floats in C order");
  }
  const Grid grid{found[1] == "4" ? DType::kFloat32 : DType::kFloat64, std::stoull(found[3]),
                  found[2].matched ? std::stoull(found[2]) : 0};
  const auto rounding =
      Conversion::ToStore({.dtype = grid.dtype, .keep_bits = keep_bits}, grid.dtype);
  for (Bytes raw(kMaxBlockBytes); file.peek() != EOF;) {
    raw.resize(file.read(reinterpret_cast<char*>(raw.data()), std::ssize(raw)).gcount());
    blocks.push_back({grid, raw});
    if (rounding) rounding->Apply(raw, blocks.back().raw);
  }
}

double LeastCpuSeconds(const std::vector<Block>& blocks, auto work) {
  std::clock_t least = std::numeric_limits<std::clock_t>::max();
  for (int turn = 0; turn < 40; ++turn) {
    const std::clock_t began = std::clock();
    std::ranges::for_each(blocks, work);
    least = std::min(least, std::clock() - began);
  }
  return static_cast<double>(least) / CLOCKS_PER_SEC;
}

void Measure(std::vector<Block>& blocks, const Kernels& kernels) {
  Bytes room(RoomToPack(kMaxBlockBytes));
  const auto pack = [&](const Block& block) {
    return ByteView(room).first(PackBlock(block.raw, block.grid, room, kernels));
  };
  const auto unpack = [&](const Block& block) {
    const ByteSpan raw = ByteSpan(room).first(block.raw.size());
    return UnpackBlock(block.packed, raw, kernels) ? raw : ByteSpan();
  };
  double raw_bytes = 0;
  double stored_bytes = 0;
  for (Block& block : blocks) {
    const ByteView packed = pack(block);
    block.packed.assign(packed.begin(), packed.end());
    Check(packed.empty() || std::ranges::equal(unpack(block), block.raw), "every bit comes back");
    raw_bytes += static_cast<double>(block.raw.size());
    stored_bytes += static_cast<double>(packed.empty() ? block.raw.size() : packed.size());
  }
  fmt::print("{:6}  ratio {:.3f}  packs {:.2f} GB/s  unpacks {:.2f} GB/s\n", kernels.name,
             raw_bytes / stored_bytes, raw_bytes / 1e9 / LeastCpuSeconds(blocks, pack),
             raw_bytes / 1e9 / LeastCpuSeconds(blocks, unpack));
}

}  // namespace
}  // namespace sluice::packing

int main(int count, char** words) {  // NOLINT(bugprone-exception-escape)
  using namespace sluice::packing;
  CLI::App app("Times the block codec on one core");
  std::vector<std::string> paths;
  std::uint32_t keep_bits = 0;
  app.add_option("FILE", paths, "NumPy files of floats")->required()->check(CLI::ExistingFile);
  app.add_option("--keep-bits", keep_bits, "Round them first");
  app.callback([&] {
    std::vector<Block> blocks;
    for (const std::string& path : paths) AddBlocks(path, keep_bits, blocks);
    for (const Kernels* kernels : UsableKernels()) Measure(blocks, *kernels);
  });
  CLI11_PARSE(app, count, words);
}
