#include "settings/rules.h"

#include <fnmatch.h>

#include <algorithm>
#include <map>
#include <sstream>

#include <boost/algorithm/string.hpp>

#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

std::vector<std::string> WordsOf(const std::string& text) {
  std::vector<std::string> words;
  boost::split(words, text, boost::is_any_of(", \t"));
  std::erase(words, "");
  return words;
}

Status Apply(const std::string& key, const std::string& value, Rule& rule) {
  static const std::map<std::string, Completion> kCompletions{{"whole", Completion::kWhole},
                                                              {"sync", Completion::kWholeOrSync},
                                                              {"next", Completion::kNextBegins},
                                                              {"close", Completion::kCloseOnly}};
  constexpr std::string_view kSplit = "split ";
  const std::vector<std::string> words = WordsOf(value);
  if (words.empty()) return Fail(Code::kInvalidArgument, "{} has no value", Quoted(key));
  if (key == "stream" && value.size() <= kMaxNameBytes) {
    rule.stream = value;
  } else if (key == "complete" && kCompletions.contains(value)) {
    rule.completion = kCompletions.at(value);
  } else if (key == "leave_out") {
    rule.left_out = words;
  } else if (key == "tile") {
    rule.tile = value;
  } else if (key == "tiles") {
    rule.tiles = value;
  } else if (key == "count_from" && (value == "0" || value == "1")) {
    rule.counts_from_one = value == "1";
  } else if (key.starts_with(kSplit) && words.size() == 2) {
    rule.splits.push_back({boost::trim_copy(key.substr(kSplit.size())), words[0], words[1]});
  } else {
    return Fail(Code::kInvalidArgument,
                "{} = {} is none of: stream = NAME, complete = whole|sync|next|close, leave_out = "
                "ATTRIBUTES, tile = N, tiles = N, split DIMENSION = START LENGTH, count_from = 0|1",
                Quoted(key), Quoted(value));
  }
  return {};
}

// Without its comment, and with plain spaces for the no-break ones that pasted text has.
std::string MeantOf(std::string line) {
  boost::replace_all(line, "\u00a0", " ");
  boost::replace_all(line, "\t", " ");
  line.insert(0, " ");
  return boost::trim_copy(line.substr(0, std::min(line.find(" #"), line.find(" ;"))));
}

Status ReadLine(const std::string& line, std::vector<Rule>& rules) {
  if (line.empty()) return {};
  if (line.size() > 2 && line.starts_with('[') && line.ends_with(']')) {
    rules.push_back({boost::trim_copy(line.substr(1, line.size() - 2))});
    return {};
  }
  const std::size_t equals = line.find('=');
  if (rules.empty() || equals == std::string::npos) {
    return Fail(Code::kInvalidArgument, "expected a [PATTERN], or KEY = VALUE under one");
  }
  return Apply(boost::trim_copy(line.substr(0, equals)), boost::trim_copy(line.substr(equals + 1)),
               rules.back());
}

}  // namespace

bool Rule::Matches(const fs::path& absolute, const fs::path& folder) const {
  if (IsNamedAsOwnFolder(absolute.parent_path())) return false;
  const fs::path wanted = fs::path(pattern).lexically_normal();
  const fs::path compared = pattern.find('/') == std::string::npos ? absolute.filename()
                            : wanted.is_absolute()                 ? absolute
                                                   : absolute.lexically_relative(folder);
  return ::fnmatch(wanted.c_str(), compared.c_str(), FNM_PATHNAME) == 0;
}

Result<std::vector<Rule>> ReadRules(const fs::path& path) {
  const Result<std::string> text = wire::ReadText(path);
  if (!text) return Fail(Code::kInvalidArgument, "{}", text.error().message);
  std::vector<Rule> rules;
  std::istringstream lines(*text);
  int number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    if (const Status read = ReadLine(MeantOf(line), rules); !read) {
      return Fail(Code::kInvalidArgument, "{}, line {}: {}", Quoted(path.native()), number,
                  read.error().message);
    }
  }
  if (rules.empty()) return Fail(Code::kInvalidArgument, "{} has no rule", Quoted(path.native()));
  for (const Rule& rule : rules) {
    if (rule.tile.empty() == rule.splits.empty() && rule.tiles.empty() == rule.splits.empty()) {
      continue;
    }
    return Fail(Code::kInvalidArgument, "{}: [{}] needs all of tile, tiles and split, or none",
                Quoted(path.native()), Escaped(rule.pattern));
  }
  return rules;
}

std::string StreamOfPath(const fs::path& absolute) {
  const std::string& path = absolute.native();
  if (path.size() <= kMaxNameBytes) return path;
  const std::string digest = FileNameFor(path);
  return digest + path.substr(path.size() - (kMaxNameBytes - digest.size()));
}

}  // namespace sluice::netcdf
