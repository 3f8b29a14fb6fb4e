// What a File does only if it is open for reading alone.
#include "layer/file.h"

namespace sluice::netcdf {

Result<bool> File::ReadSent(std::size_t id, Slab slab, Memory<std::byte> to) {
  if (place_.view() != nullptr) return place_.view()->Read(id, slab, to);
  const Variable& variable = header_.variables[id];
  if (!variable.has_records) {
    if (!IsOneStep() || place_.stub().stream.empty()) return fixed_[id].Read(variable, slab, to);
    return ReadDeparted(id, 0, 1, 1, slab, to);
  }
  if (const Note* const last = NoteOf(slab.start[0] + (slab.count[0] - 1) * slab.Stride(0))) {
    if (const Status stands = outlet_->CheckStands(last->step); !stands)
      return Fail(stands.error());
  }
  // The notes serve for small variables, and for the records from before a variable was defined.
  const Slab inner = slab.WithoutFirstAxis();
  bool all_fit = true;
  for (std::size_t i = 0; i < slab.count[0]; ++i) {
    const std::uint64_t index = slab.start[0] + i * slab.Stride(0);
    const Memory<std::byte> rest{to.data + i * inner.elements() * SizeOf(to.dtype), to.dtype};
    std::optional<Values> noted = Remembered(index, id);
    if (!noted) {
      return ReadDeparted(id, index, slab.count[0] - i, slab.Stride(0), inner, rest)
          .map([&](bool fit) { return fit && all_fit; });
    }
    all_fit &= noted->Read(variable, inner, rest);
  }
  return all_fit;
}

Result<bool> File::ReadDeparted(std::size_t id, std::uint64_t first, std::size_t count,
                                std::size_t every, Slab slab, Memory<std::byte> to) {
  const Stub& stub = place_.stub();
  if (stub.tiles > 1) {
    return Fail(Code::kInvalidArgument, "it is one of several tiles. Open them all, joined, as {}",
                ShellWord("sluice:" + stub.stream));
  }
  if (!first_step_ || NoteOf(first) == nullptr) {
    return Fail(Code::kRewound,
                "its record {}, counting from 0, is no longer a step of {}, which has been rewound",
                first, Quoted(stub.stream));
  }
  if (!departed_) departed_.emplace(*outlet_, std::bind_front(&Place::StoresFor, &place_));
  return departed_->Read(header_, id, *first_step_ + first, count, every, slab, to);
}

}  // namespace sluice::netcdf
