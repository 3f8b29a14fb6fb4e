// Two ranks publish a model's levels, with attributes, for whoever cares to look.
#include <sluice/client.h>

#include <array>
#include <iostream>

sluice::Status Publish(const sluice::Client& client) {
  using sluice::Attribute;
  sluice::ArraySpec array{.name = "depth", .dtype = sluice::DType::kFloat64, .shape = {3}};
  array.shared = true;
  array.attributes = {Attribute::Of("valid_range", std::vector{0.0, 6000.0})};
  sluice::Declaration layout{.arrays = {array}, .participants = 2, .keep_newest = true};
  layout.attributes = {Attribute::Of("title", "Bay of Fundy")};

  const double depth[3] = {5, 15, 30};
  const std::array pieces{sluice::Source{"depth", {{0}, {3}}, array.dtype, depth}};
  for (sluice::Rank rank = 0; rank < 2; ++rank) {
    auto put = client.OpenWriter("grid", rank).and_then([&](const sluice::Writer& writer) {
      return writer.Put(0, layout, pieces).and_then([&] { return writer.Close(); });
    });
    if (!put) return put;
  }
  return {};
}

int main() {
  const sluice::Status status = sluice::Client::Connect().and_then(Publish);
  if (!status) std::cerr << status.error().message << '\n';
  return status ? 0 : 1;
}
