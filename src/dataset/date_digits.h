// Times whose digits spell a date, as with the units "day as %Y%m%d.%f" of ICON, ECHAM and CDO.
#pragma once

#include <optional>

#include "dataset/calendar.h"

namespace sluice::dataset {

class DateDigits {
 public:
  // None if its numbers can be averaged as they are. It fails for digits that it cannot read.
  [[nodiscard]] static Result<std::optional<DateDigits>> Of(const ArraySpec& array);

  // The days or months from some date. NaN if the digits spell none.
  [[nodiscard]] double Count(double digits) const;
  [[nodiscard]] double Spell(double count) const;

 private:
  DateDigits(const Calendar& calendar, bool has_days) : calendar_(calendar), has_days_(has_days) {}

  Calendar calendar_;
  bool has_days_;
};

}  // namespace sluice::dataset
