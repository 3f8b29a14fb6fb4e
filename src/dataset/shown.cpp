#include "dataset/shown.h"

#include <algorithm>

namespace sluice::dataset {

bool Shown::IsReduced() const {
  return std::ranges::any_of(variables, [](const ShownVariable& each) {
    return !each.array && each.stored.name == "step_count";
  });
}

Json Shown::ToJson() const {
  const auto variable_json = [](const ShownVariable& each) -> Json {
    return {{"stored", ArrayJson(each.stored)},
            {"chunks", std::vector<std::uint64_t>(each.chunks)},
            {"array", each.array ? ArrayJson(*each.array) : Json()},
            {"since", each.since},
            {"series", each.series},
            {"is_as_written", each.is_as_written},
            {"checksums", each.checksums}};
  };
  return {{"stream", TextJson(stream)},
          {"takes_all", takes_all},
          {"attributes", Each(attributes, AttributeJson)},
          {"variables", Each(variables, variable_json)}};
}

Shown Shown::From(const Json& json) {
  const auto variable_from = [](const Json& each) -> ShownVariable {
    const Json& array = each.at("array");
    return {ArrayFrom(each.at("stored")),
            each.at("chunks").get<std::vector<std::uint64_t>>(),
            array.is_null() ? std::nullopt : std::optional(ArrayFrom(array)),
            each.at("since"),
            each.at("series"),
            each.value("is_as_written", false),
            each.value("checksums", std::vector<Checksum>())};
  };
  return {TextFrom(json.at("stream")), json.at("takes_all"),
          Each(json.at("attributes"), AttributeFrom), Each(json.at("variables"), variable_from)};
}

}  // namespace sluice::dataset
