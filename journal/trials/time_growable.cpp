// Times the plain and the growable encodings of the messages on the hot path.
//   g++ -std=c++20 -O3 -DFMT_HEADER_ONLY -Iinclude -Isrc journal/trials/time_growable.cpp \
//       build/src/libsluice_{geometry,base}.a
#include "wire/growable_messages.h"

using namespace sluice;

template <class T>
void Time(const char* name, const T& message, int rounds) {
  const auto best = [&](auto work) {
    double least = 1e18;
    for (int repeat = 0; repeat < 30; ++repeat) {
      const auto start = std::chrono::steady_clock::now();
      for (int round = 0; round < rounds; ++round) work();
      least = std::min<double>(least, (std::chrono::steady_clock::now() - start) / 1.0ns / rounds);
    }
    return least;
  };
  const auto growable = [&] {
    Bytes out;
    out.reserve(128);
    codec::Writer writer(out);
    codec::GrowableWriter(writer).Write(message);
    return out;
  };
  fmt::print("{}: {} -> {} bytes, {:.0f} -> {:.0f} ns to encode and decode\n", name,
             Encode(message).size(), growable().size(),
             best([&] { Check(Decode<T>(Encode(message)).has_value(), ""); }),
             best([&] { Check(codec::DecodeGrowable<T>(growable()).has_value(), ""); }));
}

// As the real ones, but with the plain encoding unless asked.
struct DataRequest { std::uint64_t id; wire::DataRequest::What what; wire::Routing routing; };
struct DataReply { std::uint64_t id; wire::DataOutcome outcome; Receipt from; std::uint32_t held, body; std::uint8_t stand_in; };

int main() {
  const std::uint64_t random = 0x9E3779B97F4A7C15;
  const FragmentId fragment{Generation{5000}, PutId{random}, 3};
  Time("store", DataRequest{70000, wire::StoreFragment{fragment, 262144}, {}}, 20000);
  Time("reply", DataReply{70000, {}, {3, Incarnation{random}}, 0, 90, 0}, 20000);
  core::Commit commit{.step = 12, .participant = 900, .seal = true, .generation = Generation{5000},
                      .layout = {{{random, random}}}, .contents = {random, random},
                      .placement = {{PutId{random}, {2000000, 262144, 8, 1}, Bytes(20)}},
                      .receipts = std::vector(9, Receipt{3, Incarnation{random}}), .as_of = 900000};
  Time("commit", commit, 20000);
  core::Plan plan;
  for (std::uint32_t put = 0; put < 1000; ++put) {
    plan.puts.push_back({PutId{random}, {2000000, 262144, 8, 1}, std::vector<NodeId>(9, 3)});
    plan.matches.push_back({0, put, {0, 1, 8, {{put, 200, 300}, {50, 100, 100}}}});
  }
  Time("plan of 1,000 puts", plan, 20);
}
