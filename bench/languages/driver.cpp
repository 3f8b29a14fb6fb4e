// The C++ driver. run.py describes the arguments and the output.
#include <sluice/client.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>

#include "field.h"

namespace {

using Clock = std::chrono::steady_clock;

template <class T>
T Must(sluice::Result<T> result) {
  if (!result) {
    Die(result.error().message.c_str());
  }
  if constexpr (!std::is_void_v<T>) {
    return *std::move(result);
  }
}

std::string NameOf(std::uint64_t array) { return "a" + std::to_string(array); }

template <class Piece>
std::vector<Piece> PiecesOf(const Field& field) {
  std::vector<Piece> pieces;
  for (std::uint64_t array = 0; array < field.arrays; ++array) {
    pieces.push_back({.array = NameOf(array),
                      .box = {{0, 0, 0}, {field.shape, field.shape + 3}},
                      .dtype = sluice::DType::kFloat64,
                      .data = Interior(&field, array),
                      .strides = {field.strides, field.strides + 3}});
  }
  return pieces;
}

double SecondsSince(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

}  // namespace

int main(int argc, char** argv) {
  const Field field = NewField(argc, argv);
  sluice::Declaration layout{.consumers = {{"bench"}}};
  for (std::uint64_t array = 0; array < field.arrays; ++array) {
    layout.arrays.push_back(
        {NameOf(array), sluice::DType::kFloat64, {field.shape, field.shape + 3}});
  }
  const auto sources = PiecesOf<sluice::Source>(field);
  const auto targets = PiecesOf<sluice::Target>(field);
  const sluice::Client client = Must(sluice::Client::Connect());
  const sluice::Writer writer = Must(client.OpenWriter(field.stream, 0));
  if (field.subscribes != 0) {
    layout.consumers.clear();
    Must(client.Subscribe(field.stream, "bench", {.max_lag = 1}));
  }
  const sluice::Reader reader =
      Must(field.subscribes == 2 ? client.OpenWorker(field.stream, "bench")
                                 : client.OpenReader(field.stream, "bench", 0));

  for (std::uint64_t number = 0; number < field.steps; ++number) {
    Visit(&field, number, kFill);
    const auto put_start = Clock::now();
    Must(writer.Put(number, layout, sources));
    const double put_s = SecondsSince(put_start);

    Visit(&field, number, kClear);
    const auto get_start = Clock::now();
    const sluice::OpenStep step = Must(reader.Next());
    Must(step.Get(targets));
    Must(step.Release());
    std::printf("%.9f %.9f\n", put_s, SecondsSince(get_start));
    Visit(&field, number, kVerify);
  }
  Must(writer.Close());
  std::free(field.values);
}
