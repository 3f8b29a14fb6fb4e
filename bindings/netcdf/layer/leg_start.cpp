#include "layer/leg_start.h"

#include <algorithm>
#include <ranges>

namespace sluice::netcdf {
namespace {

Result<Step> ChooseWithoutTime(const Start& start, const Course& course) {
  const std::span<const Note> notes = course.notes.Before(course.end);
  const auto namesake = std::ranges::find(notes, start.note.path, &Note::path);
  if (namesake == notes.end() && notes.back().launch == start.note.launch) return course.end;
  const Step first = namesake == notes.end() ? 0 : namesake->step;
  if (first >= course.unfinished_from) return first;
  return Fail(
      RefusalOfLeg(course.stream, "no time shows that this file comes after its steps", first));
}

// `last` is the last note that has a time.
Result<Step> ChooseByTime(const Time& time, const Note& last, const Course& course) {
  const auto refuse = [&](const std::string& why, Step rewind_to) {
    return Fail(RefusalOfLeg(course.stream, why, rewind_to));
  };
  const Time& reached = last.time.value();
  const std::partial_ordering order = OrderOf(time, reached);
  if (std::is_gt(order)) {
    if (last.step + 1 == course.end || last.step + 1 >= course.unfinished_from)
      return last.step + 1;
    return refuse("no time shows that this file comes after its last steps", last.step + 1);
  }
  const bool has_other_units = time.units != reached.units;
  const Note* const repeated = FirstNotBefore(course.notes.Before(course.end), time);
  if (order == std::partial_ordering::unordered || repeated == nullptr) {
    if (!has_other_units)
      return refuse("its last time, or this file's first, is no number", last.step);
    return refuse(fmt::format("its times in {} cannot be compared with this file's in {}",
                              Quoted(reached.units), Quoted(time.units)),
                  0);
  }
  if (repeated->step >= course.unfinished_from) return repeated->step;
  const auto shown = [&](const Time& each) {
    return fmt::format("{}{}", each.value(), has_other_units ? " " + Escaped(each.units) : "");
  };
  return refuse(fmt::format("it has reached the time {}, and this file begins at {}",
                            shown(reached), shown(time)),
                repeated->step);
}

}  // namespace

const Note* FirstNotBefore(std::span<const Note> notes, const Time& time) {
  const auto found = std::ranges::find_if(notes, [&](const Note& note) {
    return note.time && std::is_gteq(OrderOf(*note.time, time));
  });
  return found != notes.end() ? &*found : nullptr;
}

Error RefusalOfLeg(const std::string& stream, const std::string& why, Step rewind_to) {
  return {Code::kConflict,
          fmt::format("it cannot continue its stream, since {}. Nothing was discarded. Use another "
                      "name or folder, or discard the steps from {} on with: sluice rewind {} {}",
                      why, rewind_to, ShellWord(stream), rewind_to)};
}

Result<Step> ChooseStep(const Start& start, const Course& course) {
  if (course.complete_end > course.end) {
    // The known steps may need a rewind to an earlier one.
    Course known = course;
    known.complete_end = 0;
    if (Result<Step> step = ChooseStep(start, known); !step) return step;
    return Fail(
        RefusalOfLeg(course.stream, "it has steps whose times are not known here", course.end));
  }
  const std::span<const Note> notes = course.notes.Before(course.end);
  if (start.step) {
    if (*start.step > course.end) {
      return Fail(Code::kConflict,
                  "it would go on at step {} of {}, which ends before step {}. Restart from an "
                  "earlier checkpoint",
                  *start.step, Quoted(course.stream), course.end);
    }
    if (start.overwrites || *start.step >= std::min(course.end, course.unfinished_from))
      return *start.step;
    return Fail(
        RefusalOfLeg(course.stream, "later steps have come from another file", *start.step));
  }
  if (notes.empty()) return 0;
  const auto dated = std::find_if(notes.rbegin(), notes.rend(),
                                  [](const Note& note) { return note.time.has_value(); });
  if (!start.note.time || dated == notes.rend()) return ChooseWithoutTime(start, course);
  if (dated != notes.rbegin() && std::is_gt(OrderOf(*start.note.time, dated->time.value())) &&
      ChooseWithoutTime(start, course) == course.end) {
    return course.end;
  }
  return ChooseByTime(*start.note.time, *dated, course);
}

}  // namespace sluice::netcdf
