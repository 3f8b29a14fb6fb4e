// Strict reading of JSON that people write.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/basics.h"

namespace sluice::bench {

// A value in a document, which knows its path. All fields of a document share `problem`, which
// keeps the first complaint. After a complaint, reading goes on and gives harmless values.
class Field {
 public:
  Field(const nlohmann::json& value, std::string path, std::optional<std::string>& problem)
      : value_(&value), path_(std::move(path)), problem_(&problem) {}

  void Require(bool holds, std::string_view otherwise) const;

  [[nodiscard]] Field Member(const std::string& key);
  [[nodiscard]] std::optional<Field> OptionalMember(const std::string& key);
  // Complains of a member that neither of the above was asked for.
  void RefuseOtherMembers() const;

  [[nodiscard]] bool IsText() const;
  [[nodiscard]] std::vector<Field> Items(std::size_t least, std::size_t most) const;
  [[nodiscard]] std::uint64_t Whole(std::uint64_t least, std::uint64_t most) const;
  [[nodiscard]] double Real(double least, double most) const;
  [[nodiscard]] bool Flag() const;
  [[nodiscard]] std::string Text() const;
  // The position of this text among `choices`.
  [[nodiscard]] std::size_t OneOf(std::span<const std::string_view> choices) const;
  // A whole number, or text that `parse` understands.
  [[nodiscard]] std::uint64_t Quantity(Result<std::uint64_t> (*parse)(std::string_view)) const;

 private:
  const nlohmann::json* value_;
  std::string path_;
  std::optional<std::string>* problem_;
  std::set<std::string> asked_for_;
};

}  // namespace sluice::bench
