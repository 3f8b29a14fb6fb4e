// Looks at the newest step of the grid, as no consumer.
#include <sluice/client.h>

#include <array>
#include <iostream>

sluice::Status Print(const sluice::OpenStep& step) {
  const sluice::Declaration& layout = step.declaration();
  const auto* title = sluice::FindAttribute(layout.attributes, "title");
  const auto* range = sluice::FindAttribute(layout.arrays.at(0).attributes, "valid_range");
  if (title == nullptr || range == nullptr) {
    return tl::unexpected(sluice::Error{sluice::Code::kNoSuchArray, "the grid lacks an attribute"});
  }
  double depth[3];
  const std::array pieces{sluice::Target{"depth", {{0}, {3}}, sluice::DType::kFloat64, depth}};
  return step.Get(pieces).map([&] {
    std::cout << title->texts.at(0) << ": " << depth[0] << ' ' << depth[1] << ' ' << depth[2]
              << " of " << range->Numbers<double>().value().at(1) << '\n';
  });
}

int main() {
  const sluice::Status status =
      sluice::Client::Connect()
          .and_then([](const sluice::Client& client) { return client.OpenObserver("grid"); })
          .and_then([](const sluice::Observer& observer) { return observer.Latest(); })
          .and_then(Print);
  if (!status) std::cerr << status.error().message << '\n';
  return status ? 0 : 1;
}
