#include "dataset/frames.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/text.h"
#include "dataset/records.h"
#include "io/descriptor.h"
#include "packing/unaligned.h"
#include "wire/settings_file.h"

namespace sluice::dataset {
namespace {

// Loaded when first needed: the programs that hold this library are often models, and bring their
// own versions of Blosc's compressors.
struct Blosc {
  void* library = ::dlopen("libblosc.so.1", RTLD_NOW | RTLD_LOCAL);
  int (*validate)(const void*, std::size_t, std::size_t*) = nullptr;
  int (*decompress)(const void*, void*, std::size_t, int) = nullptr;

  Blosc() {
    if (library == nullptr) return;
    // NOLINTBEGIN(*-cast)
    validate = reinterpret_cast<decltype(validate)>(::dlsym(library, "blosc_cbuffer_validate"));
    decompress = reinterpret_cast<decltype(decompress)>(::dlsym(library, "blosc_decompress_ctx"));
    // NOLINTEND(*-cast)
  }

  [[nodiscard]] bool Decode(ByteView frame, ByteSpan values) const {
    std::size_t bytes = 0;
    return validate(frame.data(), frame.size(), &bytes) == 0 && bytes == values.size() &&
           decompress(frame.data(), values.data(), bytes, 1) == std::ssize(values);
  }
};

struct FrameHeader {
  std::uint16_t versions = 0;
  std::uint8_t flags = 0;
  std::uint8_t element_bytes = 0;
  std::uint32_t bytes = 0;
  std::uint32_t block_bytes = 0;
  std::uint32_t frame_bytes = 0;
};
constexpr std::size_t kWord = sizeof(std::uint32_t);

// Fewer bytes than were asked for at the end of the file.
std::size_t ReadSome(int file, ByteSpan into, std::size_t offset) {
  std::size_t done = 0;
  while (done < into.size()) {
    const ssize_t got =
        ::pread(file, &into[done], into.size() - done, static_cast<off_t>(offset + done));
    if (got < 0 && errno == EINTR) continue;
    if (got <= 0) break;
    done += got;
  }
  return done;
}

template <class T>
bool ReadValue(int file, T& value, std::size_t offset) {
  return ReadSome(file, as_writable_bytes(std::span(&value, 1)), offset) == sizeof value;
}

// As a frame that has just this block.
bool UnpackBlock(const Blosc& blosc, int file, FrameHeader header, std::size_t block,
                 ByteSpan values) {
  constexpr std::uint32_t kStart = sizeof header + kWord;
  std::uint32_t start = 0;
  std::uint32_t length = 0;
  if (!ReadValue(file, start, sizeof header + block * kWord) || !ReadValue(file, length, start) ||
      length > values.size()) {
    return false;
  }
  header.bytes = header.block_bytes;
  header.frame_bytes = kStart + kWord + length;
  Bytes frame(header.frame_bytes + sizeof(std::uint64_t));
  std::memcpy(frame.data(), &header, sizeof header);
  std::memcpy(&frame[sizeof header], &kStart, kWord);
  if (ReadSome(file, ByteSpan(frame).subspan(kStart), start) < kWord + length) return false;
  const auto trailer = packing::Load<std::uint64_t>(&frame[header.frame_bytes]);
  frame.resize(header.frame_bytes);
  return (static_cast<std::uint32_t>(trailer) != kChecksumTag ||
          trailer == TrailerOf(ByteView(frame).subspan(kStart))) &&
         blosc.Decode(frame, values);
}

}  // namespace

Result<Unpacked> Unpack(const ChunkFile& described, std::uint64_t first, std::uint64_t end) {
  const auto& [chunk, chunk_bytes, element_bytes, grows, checksum] = described;
  static const Blosc kBlosc;
  if (kBlosc.validate == nullptr || kBlosc.decompress == nullptr) {
    return Fail(Code::kSystem,
                "reading an archive needs libblosc.so.1: install Blosc 1.16 or later");
  }
  const io::Descriptor file(::open(chunk.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT)
    return Fail(Code::kDataLost, "{} is missing", Quoted(chunk.native()));
  if (!file) return Fail(wire::FileError("open", chunk, errno));
  FrameHeader header;
  bool sound = ReadValue(file.get(), header, 0) && header.bytes == chunk_bytes &&
               header.block_bytes > 0 && header.block_bytes <= chunk_bytes &&
               header.element_bytes == element_bytes && (!grows || header.flags == kGrowingFlags);
  Unpacked unpacked;
  if (sound && grows) {
    const std::uint64_t size = header.block_bytes;
    unpacked = {first / size * size, Bytes(RoundUp(end, size) - first / size * size)};
    for (std::uint64_t at = 0; sound && at < unpacked.values.size(); at += size) {
      sound = UnpackBlock(kBlosc, file.get(), header, (unpacked.first_byte + at) / size,
                          ByteSpan(unpacked.values).subspan(at, size));
    }
  } else if (sound) {
    Bytes frame(std::min<std::uint64_t>(header.frame_bytes, chunk_bytes + sizeof header));
    unpacked.values.resize(chunk_bytes);
    sound = ReadSome(file.get(), frame, 0) == frame.size() &&
            kBlosc.Decode(frame, unpacked.values) &&
            (!checksum || checksum == ChecksumOf(unpacked.values));
  }
  if (sound) return unpacked;
  return Fail(Damaged(chunk, "it is not a chunk that `sluice archive` wrote"));
}

}  // namespace sluice::dataset
