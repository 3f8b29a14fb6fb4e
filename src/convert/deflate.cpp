#include "convert/deflate.h"

#include <isa-l/igzip_lib.h>

#include <bit>

namespace sluice::convert {
namespace {

// The first bytes of all elements, then the second bytes, and so on.
template <std::size_t kSize>
void Shuffle(ByteView values, ByteSpan planes) {
  const std::size_t count = values.size() / kSize;
  const std::byte* __restrict const from = values.data();
  std::byte* __restrict const to = planes.data();
  for (std::size_t each = 0; each < count; ++each) {
    for (std::size_t plane = 0; plane < kSize; ++plane)
      to[plane * count + each] = from[each * kSize + plane];
  }
}

// The same format as zlib's. Each plane gets codes of its own, since the planes differ so much.
ByteView DeflateQuickly(ByteSpan planes, std::size_t count, ByteSpan scratch) {
  constexpr std::size_t kLeastPlane = 4 * kKiB;
  // NOLINTNEXTLINE(*-cast)
  const auto raw = [](ByteSpan bytes) { return reinterpret_cast<std::uint8_t*>(bytes.data()); };
  const ByteSpan room = scratch.subspan(ISAL_DEF_LVL2_DEFAULT);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_init(stream.get());
  stream->level = 2;
  stream->level_buf = raw(scratch);
  stream->level_buf_size = ISAL_DEF_LVL2_DEFAULT;
  stream->gzip_flag = IGZIP_ZLIB;
  stream->flush = SYNC_FLUSH;
  stream->next_out = raw(room);
  stream->avail_out = room.size();
  const std::size_t plane =
      planes.size() / count < kLeastPlane ? planes.size() : planes.size() / count;
  for (std::size_t at = 0; at < planes.size(); at += plane) {
    stream->next_in = raw(planes.subspan(at));
    stream->avail_in = plane;
    stream->end_of_stream = at + plane == planes.size() ? 1 : 0;
    Check(isal_deflate(stream.get()) == COMP_OK && stream->avail_in == 0, "a plane has room");
  }
  Check(stream->internal_state.state == ZSTATE_END, "a chunk has room");
  return room.first(stream->total_out);
}

}  // namespace

ByteView Deflate(const Libraries& libraries, ByteView values, std::size_t element, int level,
                 ByteSpan scratch) {
  if (level == 0) return values;
  constexpr std::array kBySize{Shuffle<1>, Shuffle<2>, Shuffle<4>, Shuffle<8>};
  const ByteSpan planes = scratch.first(values.size());
  const ByteSpan rest = scratch.subspan(RoundUp(values.size(), 64));
  kBySize.at(std::countr_zero(element))(values, planes);
  if (level == 1) return DeflateQuickly(planes, element, rest);
  std::size_t length = rest.size();
  if (libraries.compress2(rest.data(), &length, planes.data(), planes.size(), level) != 0)
    throw std::bad_alloc();
  return rest.first(length);
}

}  // namespace sluice::convert
