#include "settings.h"

#include <charconv>

#include <boost/algorithm/string.hpp>

#include "base/text.h"
#include "catalog.h"

namespace sluice::adios {
namespace {

template <class Number>
Number NumberOf(const std::string& name, const std::string& text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size() || !(number >= Number())) {
    Refuse("the parameter {} is {}, and must be a number of 0 or more", name, Quoted(text));
  }
  return number;
}

bool SwitchOf(const std::string& name, const std::string& text, std::string_view choices) {
  const auto is = [&](std::string_view word) { return boost::iequals(text, word); };
  if (is("true") || is("on") || is("yes") || is("1")) return true;
  if (is("false") || is("off") || is("no") || is("0")) return false;
  Refuse("the parameter {} is {}, and must be {}", name, Quoted(text), choices);
}

StreamEnd StreamEndOf(const std::string& name, const std::string& text) {
  if (boost::iequals(text, "Close")) return StreamEnd::kClose;
  if (boost::iequals(text, "Exit")) return StreamEnd::kExit;
  Refuse("the parameter {} is {}, and must be Close or Exit", name, Quoted(text));
}

// Variables' names may hold spaces.
std::vector<std::string> ItemsOf(const std::string& list) {
  std::vector<std::string> items;
  boost::split(items, list, boost::is_any_of(",;"));
  for (std::string& item : items) boost::trim(item);
  std::erase(items, "");
  return items;
}

// As in "12, salt:16".
std::map<std::string, std::uint32_t> BitsByVariable(const std::string& name,
                                                    const std::string& list) {
  std::map<std::string, std::uint32_t> bits;
  for (const std::string& item : ItemsOf(list)) {
    const std::size_t colon = item.rfind(':');
    const bool named = colon != std::string::npos;
    bits[named ? boost::trim_copy(item.substr(0, colon)) : ""] =
        NumberOf<std::uint32_t>(name, named ? boost::trim_copy(item.substr(colon + 1)) : item);
  }
  return bits;
}

}  // namespace

Settings::Settings(const adios2::Params& parameters) {
  Subscription terms;
  bool subscribes = false;
  for (const auto& parameter : parameters) {
    const std::string& name = parameter.first;
    const std::string value = boost::trim_copy(parameter.second);
    const auto is = [&](std::string_view known) { return boost::iequals(name, known); };
    if (is("Cluster")) {
      cluster_file = value;
    } else if (is("Group")) {
      boost::split(groups, value, boost::is_any_of(", "), boost::token_compress_on);
    } else if (is("Subscribe")) {
      terms.from_oldest = boost::iequals(value, "Oldest");
      subscribes = terms.from_oldest || SwitchOf(name, value, "True, False or Oldest");
    } else if (is("Every")) {
      terms.every = NumberOf<std::uint64_t>(name, value);
    } else if (is("Arrays")) {
      boost::split(terms.arrays, value, boost::is_any_of(","));
      for (std::string& array : terms.arrays) boost::trim(array);
    } else if (is("MaxLag")) {
      terms.max_lag = NumberOf<std::uint32_t>(name, value);
    } else if (is("UnsubscribeOnClose")) {
      unsubscribes = SwitchOf(name, value, "True or False");
    } else if (is("QueueLimit")) {
      queue_limit = NumberOf<std::uint32_t>(name, value);
    } else if (is("OpenSteps")) {
      open_steps = NumberOf<std::uint32_t>(name, value);
    } else if (is("KeepBits")) {
      keep_bits = BitsByVariable(name, value);
    } else if (is("Float32")) {
      float32 = ItemsOf(value);
    } else if (is("FirstStep")) {
      first_step = NumberOf<Step>(name, value);
    } else if (is("Run")) {
      run = value;
    } else if (is("EndOfStream")) {
      stream_end = StreamEndOf(name, value);
    } else if (is("OpenTimeoutSecs")) {
      constexpr double kYears = 1e9;
      const std::chrono::duration<double> time(std::min(NumberOf<double>(name, value), kYears));
      open_timeout = std::chrono::ceil<Timeout>(time);
    } else if (is("StatsLevel")) {
      extremes = NumberOf<unsigned>(name, value) > 0;
    } else if (is("DeferredPuts")) {
      borrows = boost::iequals(value, "Borrow");
      if (!borrows && !boost::iequals(value, "Copy")) {
        Refuse("the parameter {} is {}, and must be Copy or Borrow", name, Quoted(value));
      }
    } else if (is("RendezvousReaderCount")) {
      reader_programs = NumberOf<std::uint32_t>(name, value);
    } else if (is("StepDistributionMode") && !boost::iequals(value, "AllToAll")) {
      Refuse("StepDistributionMode can only be AllToAll, since each Group gets every step");
    } else if (is("QueueFullPolicy") && !boost::iequals(value, "Block")) {
      Refuse(
          "QueueFullPolicy can only be Block, since no step is ever dropped; a reader that may "
          "skip steps sets Subscribe and MaxLag");
    }
  }
  if (subscribes) {
    subscription = terms;
  } else if (terms != Subscription{} || unsubscribes) {
    Refuse("the parameters Every, Arrays, MaxLag and UnsubscribeOnClose need Subscribe");
  }
}

}  // namespace sluice::adios
