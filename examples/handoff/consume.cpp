// Prints part of a row of each step.
#include <sluice/client.h>

#include <array>
#include <iostream>

sluice::Status Print(const sluice::OpenStep& step) {
  double row[3];
  const std::array pieces{sluice::Target{.array = "temp",
                                         .box = {.start = {1, 2}, .count = {1, 3}},
                                         .dtype = sluice::DType::kFloat64,
                                         .data = row}};
  if (auto got = step.Get(pieces); !got) return got;
  std::cout << "step " << step.step() << ": " << row[0] << ' ' << row[1] << ' ' << row[2] << '\n';
  return step.Release();
}

int main() {
  const auto reader = sluice::Client::Connect().and_then(
      [](const sluice::Client& client) { return client.OpenReader("demo", "analysis", 0); });
  sluice::Status status = reader.map([](const sluice::Reader&) {});
  while (status) status = reader->Next().and_then(Print);
  if (status.error().code == sluice::Code::kEndOfStream) return 0;
  std::cerr << status.error().message << '\n';
  return 1;
}
