// Puts three steps of a 4 x 6 field.
#include <sluice/client.h>

#include <array>
#include <iostream>

sluice::Status Produce(const sluice::Writer& writer) {
  const sluice::Declaration layout{
      .arrays = {{.name = "temp", .dtype = sluice::DType::kFloat64, .shape = {4, 6}}},
      .participants = 1,
      .consumers = {{.name = "analysis", .ranks = 1}}};
  double temp[4][6];
  const std::array pieces{sluice::Source{.array = "temp",
                                         .box = {.start = {0, 0}, .count = {4, 6}},
                                         .dtype = sluice::DType::kFloat64,
                                         .data = temp}};
  for (int step = 0; step < 3; ++step) {
    for (int j = 0; j < 4; ++j) {
      for (int i = 0; i < 6; ++i) temp[j][i] = 100 * step + 10 * j + i;
    }
    if (auto put = writer.Put(step, layout, pieces); !put) return put;
  }
  return writer.Close();
}

int main() {
  const sluice::Status status =
      sluice::Client::Connect()
          .and_then([](const sluice::Client& client) { return client.OpenWriter("demo", 0); })
          .and_then(Produce);
  if (!status) std::cerr << status.error().message << '\n';
  return status ? 0 : 1;
}
