#include "command.h"

#include <charconv>

#include <boost/algorithm/string/trim.hpp>

#include "base/text.h"

namespace sluice::cli {
namespace {

using Parse = std::function<Result<std::uint64_t>(const std::string&)>;

CLI::Validator Transform(const Parse& parse, const std::string& type_name) {
  const auto transform = [parse](std::string& text) {
    const auto value = parse(text);
    if (!value) return value.error().message;
    text = std::to_string(*value);
    return std::string();
  };
  return {transform, type_name};
}

CLI::Option* AddTime(CLI::App& app, const std::string& flag, auto& value, const std::string& help) {
  const auto milliseconds = [](const std::string& text) {
    return ParseDuration(text).map([](Timeout time) -> std::uint64_t { return time.count(); });
  };
  return app
      .add_option_function<std::uint64_t>(
          flag, [&value](std::uint64_t count) { value = Timeout(count); }, help)
      ->transform(Transform(milliseconds, "TIME"));
}

}  // namespace

void Say(const std::string& line) { std::fputs((line + "\n").c_str(), stderr); }

ExitCode Report(const Status& status) {
  if (status) return kDone;
  const Error& error = status.error();
  Say("sluice: " + Escaped(error.message));
  if (IsRetryable(error.code)) return kRetryLater;
  if (error.code == Code::kIncomplete) return kIncompleteBuffer;
  if (error.code == Code::kDataLost) return kDataLost;
  return kFailed;
}

void RequireUsage(const Status& status) {
  if (!status) throw CLI::ValidationError(status.error().message);
}

CLI::Validator Number(std::uint64_t least, std::uint64_t most) {
  const auto parse = [=](const std::string& typed) -> Result<std::uint64_t> {
    const std::string text = boost::trim_copy(typed);
    std::uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error == std::errc() && *end == '\0' && value >= least && value <= most) return value;
    return Fail(Code::kInvalidArgument, "{} is not a whole number from {} to {}", Quoted(text),
                least, most);
  };
  return Transform(parse, "N");
}

CLI::Validator Size(std::uint64_t least, std::uint64_t most) {
  const auto parse = [=](const std::string& text) -> Result<std::uint64_t> {
    auto bytes = ParseSize(text);
    if (!bytes || (*bytes >= least && *bytes <= most)) return bytes;
    return Fail(Code::kInvalidArgument, "{} is {}, and must be at {} {}", Quoted(text),
                FormatSize(*bytes), *bytes < least ? "least" : "most",
                FormatSize(*bytes < least ? least : most));
  };
  return Transform(parse, "SIZE");
}

CLI::Validator Rate() { return Transform(ParseRate, "RATE"); }

CLI::Validator NotEmpty() {
  return {[](const std::string& text) { return text.empty() ? "it is empty" : ""; }, ""};
}

CLI::Option* AddDuration(CLI::App& app, const std::string& flag, Timeout& value,
                         const std::string& help) {
  const std::chrono::duration<double> shown = value == kDefaultTimeout ? 1min : value;
  return AddTime(app, flag, value, help)->default_str(fmt::format("{:g}s", shown.count()));
}

CLI::Option* AddDuration(CLI::App& app, const std::string& flag, std::optional<Timeout>& value,
                         const std::string& help) {
  return AddTime(app, flag, value, help);
}

}  // namespace sluice::cli
