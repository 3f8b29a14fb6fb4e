#include "scenarios/line.h"

#include <sstream>
#include <stdexcept>

#include "base/text.h"
#include "support/results.h"

namespace sluice::test {

Line::Line(const std::string& text) {
  if (text.starts_with('#')) return;
  const std::size_t arrow = text.find(" -> ");
  if (arrow != std::string::npos) expected_ = text.substr(arrow + 4);
  std::istringstream words(text.substr(0, arrow));
  words >> verb;
  if (verb.ends_with(':')) {
    label = verb.substr(0, verb.size() - 1);
    words >> verb;
  }
  words >> subject;
  for (std::string word; words >> word;) {
    const std::size_t equals = word.find('=');
    arguments_[word.substr(0, equals)] = equals == std::string::npos ? "" : word.substr(equals + 1);
  }
}

bool Line::Flag(const std::string& key) { return Text(key).has_value(); }

std::optional<std::string> Line::Text(const std::string& key) {
  const auto argument = arguments_.extract(key);
  return argument ? std::optional(argument.mapped()) : std::nullopt;
}

std::uint64_t Line::Number(const std::string& key, std::uint64_t otherwise) {
  const std::optional<std::string> text = Text(key);
  return text ? ToNumber(*text) : otherwise;
}

Timeout Line::Time(const std::string& key, Timeout otherwise) {
  const std::optional<std::string> text = Text(key);
  return text ? ToTime(*text) : otherwise;
}

void Line::CheckAllUsed() const {
  if (!arguments_.empty()) throw std::runtime_error("unknown: " + arguments_.begin()->first);
}

Step Line::step() const { return ToNumber(subject.substr(subject.find('/') + 1)); }

bool Line::Accepts(const std::string& answer) const {
  const std::size_t colon = expected_.find(": ");
  return answer.substr(0, answer.find(": ")) == expected_.substr(0, colon) &&
         (colon == std::string::npos ||
          answer.find(expected_.substr(colon + 2)) != std::string::npos);
}

std::uint64_t ToNumber(const std::string& text) { return Must(ParseSize(text)); }

Timeout ToTime(const std::string& text) { return Must(ParseDuration(text)); }

}  // namespace sluice::test
