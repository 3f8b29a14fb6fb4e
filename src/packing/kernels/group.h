// Sixteen numbers of 32 bits, made of the parts that the including file has defined.
#pragma once

// NOLINTBEGIN(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
namespace sluice::packing {
namespace {

constexpr unsigned kParts = kGroup / kPartLanes;
constexpr unsigned kAllLanes = 0xFFFF;
using SignedPart = std::int32_t __attribute__((vector_size(sizeof(Part))));

struct Group {
  Part parts[kParts];
};

void ForParts(auto visit) {
#pragma GCC unroll 4
  for (std::size_t part = 0; part < kParts; ++part) visit(part);
}
Group FromParts(auto make) {
  Group group{};
  ForParts([&](std::size_t part) { group.parts[part] = make(part); });
  return group;
}
Group Map(auto change, const auto&... groups) {
  return FromParts([&](std::size_t part) { return change(groups.parts[part]...); });
}
unsigned LanesOf(unsigned chosen, std::size_t part) {
  return chosen >> part * kPartLanes & ((1U << kPartLanes) - 1);
}

template <class T>
T Read(const void* from, std::size_t index = 0) {
  T value;
  __builtin_memcpy(&value, static_cast<const std::byte*>(from) + index * sizeof value,
                   sizeof value);
  return value;
}
template <class T>
void Write(void* to, T value, std::size_t index = 0) {
  __builtin_memcpy(static_cast<std::byte*>(to) + index * sizeof value, &value, sizeof value);
}

Group All(std::uint32_t value) {
  return FromParts([&](std::size_t) { return Part{} + value; });
}
Group LoadGroup(const std::uint32_t* from) {
  return FromParts([&](std::size_t part) { return Read<Part>(from, part); });
}
Group LoadGroup(const std::uint8_t* from) {
  return FromParts([&](std::size_t part) { return FromBytes(Read<PartBytes>(from, part)); });
}
void StoreGroup(std::uint32_t* to, const Group& group) {
  ForParts([&](std::size_t part) { Write(to, group.parts[part], part); });
}
void StoreGroup(std::uint8_t* to, const Group& group) {
  ForParts([&](std::size_t part) { Write(to, ToBytes(group.parts[part]), part); });
}

Group operator+(const Group& x, const Group& y) {
  return Map([](Part a, Part b) { return a + b; }, x, y);
}
Group operator-(const Group& x, const Group& y) {
  return Map([](Part a, Part b) { return a - b; }, x, y);
}
Group operator&(const Group& x, const Group& y) {
  return Map([](Part a, Part b) { return a & b; }, x, y);
}
Group operator|(const Group& x, const Group& y) {
  return Map([](Part a, Part b) { return a | b; }, x, y);
}
Group operator^(const Group& x, const Group& y) {
  return Map([](Part a, Part b) { return a ^ b; }, x, y);
}

// By any amount.
Group operator<<(const Group& x, const Group& by) {
  return Map([](Part a, Part b) { return ShiftLeft(a, b); }, x, by);
}
Group operator>>(const Group& x, const Group& by) {
  return Map([](Part a, Part b) { return ShiftRight(a, b); }, x, by);
}
// By less than 32.
Group operator<<(const Group& x, unsigned by) {
  return Map([&](Part a) { return a << by; }, x);
}
Group operator>>(const Group& x, unsigned by) {
  return Map([&](Part a) { return a >> by; }, x);
}
Group ShiftSigned(const Group& x, unsigned by) {
  return Map([&](Part a) { return Part(SignedPart(a) >> by); }, x);
}

Group SignOf(const Group& x) { return ShiftSigned(x, 31); }
Group LowBits(const Group& x, const Group& count) {
  return Map([](Part a, Part b) { return a & ~b; }, x, All(~0U) << count);
}
Group WidthOf(const Group& x) {
  return Map([](Part a) { return BitWidth(a); }, x);
}
Group Min(const Group& x, const Group& y) {
  return Map([](Part a, Part b) { return a < b ? a : b; }, x, y);
}
Group Max(const Group& x, const Group& y) {
  return Map([](Part a, Part b) { return a < b ? b : a; }, x, y);
}
Group IfZero(const Group& x, const Group& yes, const Group& no) {
  return Map([](Part a, Part b, Part c) { return a == 0 ? b : c; }, x, yes, no);
}
Group Choose(unsigned chosen, const Group& yes, const Group& no = {}) {
  return FromParts([&](std::size_t part) {
    return Choose(LanesOf(chosen, part), yes.parts[part], no.parts[part]);
  });
}
unsigned WhereEqual(const Group& x, const Group& y) {
  unsigned equal = 0;
  ForParts([&](std::size_t part) {
    equal |= WhereEqual(x.parts[part], y.parts[part]) << part * kPartLanes;
  });
  return equal;
}

// 0, -1, 1, -2 and so on become 0, 1, 2, 3.
Group Zigzag(const Group& x) { return x << 1 ^ SignOf(x); }
Group Unzigzag(const Group& x) { return x >> 1 ^ SignOf(x << 31); }

// `sum` has the sum so far in every lane.
Group RunningSums(const Group& x, Part& sum) {
  return FromParts([&](std::size_t part) {
    const Part own = RunningSums(x.parts[part]);
    const Part sums = own + sum;
    sum += LastInAll(own);
    return sums;
  });
}

std::uint32_t Reduce(const Group& x, auto combine) {
  std::uint32_t lanes[kGroup];
  StoreGroup(lanes, x);
  std::uint32_t all = lanes[0];
  for (std::size_t lane = 1; lane < kGroup; ++lane) all = combine(all, lanes[lane]);
  return all;
}

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
