// Rank 0 of a model of 12 cells and 2 levels.
#include <sluice/client.h>

#include <array>
#include <iostream>

sluice::Status Produce(const sluice::Writer& writer) {
  const sluice::Declaration layout{
      .arrays = {{.name = "temp", .dtype = sluice::DType::kFloat64, .shape = {12, 2}}},
      .participants = 4,
      .consumers = {{.name = "analysis", .ranks = 1}}};
  const std::array<std::int64_t, 3> own{7, 0, 4};
  const sluice::Result<sluice::IndexList> cells = sluice::IndexList::Of(own);
  if (!cells) return tl::unexpected(cells.error());
  double temp[3][2];
  const std::array pieces{sluice::Source{.array = "temp",
                                         .box = {.start = {0, 0}, .count = {3, 2}},
                                         .dtype = sluice::DType::kFloat64,
                                         .data = temp,
                                         .list = *cells,
                                         .axis = 0}};
  for (int step = 0; step < 2; ++step) {
    for (int i = 0; i < 3; ++i) {
      for (int k = 0; k < 2; ++k) temp[i][k] = static_cast<double>(1000 * step + 100 * k + own[i]);
    }
    if (auto put = writer.Put(step, layout, pieces); !put) return put;
  }
  return writer.Close();
}

int main() {
  const sluice::Status status =
      sluice::Client::Connect()
          .and_then([](const sluice::Client& client) { return client.OpenWriter("mesh", 0); })
          .and_then(Produce);
  if (!status) std::cerr << status.error().message << '\n';
  return status ? 0 : 1;
}
