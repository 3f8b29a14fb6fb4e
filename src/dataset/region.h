// A piece of a variable, and how parts of it are written.
#pragma once

#include <functional>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::dataset {

// Its `strides` and `every` are those of packed memory, unless it has others.
[[nodiscard]] Target Spelt(Target piece);

// These take a piece that has its `strides` and its `every`, and is not empty.

// The least box that holds it.
[[nodiscard]] Box BoundsOf(const Target& piece);
// What it has inside `box`.
[[nodiscard]] std::optional<Target> Within(const Target& piece, const Box& box);
// `values` are those of `box` from its byte `first_byte` on, and `piece` lies among them.
void CopyFrom(ByteView values, const Box& box, std::uint64_t first_byte, const Target& piece);
void FillPiece(const Target& piece, ByteView element);
[[nodiscard]] bool Holds(const Target& piece, ByteView element);

// Integers of `from` bytes each are left at the start, with `to` bytes each.
void NarrowIntegers(std::size_t from, std::size_t to, ByteSpan integers);

// Runs each number below `count`, on a few threads, until one fails.
[[nodiscard]] Status InParallel(std::size_t count, const std::function<Status(std::size_t)>& run);

}  // namespace sluice::dataset
