#include "archive/series/sums.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "archive/compression.h"
#include "archive/with_type.h"
#include "dataset/valid_range.h"
#include "geometry/box.h"
#include "packing/marks.h"

namespace sluice::archive {
namespace {

constexpr double kNoSum = std::numeric_limits<double>::quiet_NaN();

template <class T>
std::span<T> As(auto&& bytes) {
  return {reinterpret_cast<T*>(bytes.data()), bytes.size() / sizeof(T)};  // NOLINT(*-cast)
}

void WithRealType(DType dtype, auto use) {
  WithType(dtype, [&]<class T>(T zero) {
    if constexpr (std::is_convertible_v<T, double>) use(zero);
    return true;
  });
}

DType PartType(DType stored, const ArraySpec& declared) {
  if (IsComplex(stored)) return stored == DType::kComplex64 ? DType::kFloat32 : DType::kFloat64;
  return stored == declared.dtype ? packing::TypeAsRead(declared) : stored;
}

template <class T>
void AddUp(std::span<const T> values, const std::vector<Bytes>& missing, std::size_t parts,
           double weight, std::span<double> sums) {
  for (std::size_t at = 0; at < values.size(); ++at)
    sums[at] += weight * static_cast<double>(values[at]);
  for (const Bytes& bytes : missing) {
    const std::span mark = As<const T>(bytes);
    if (parts == 1) {
      const T whole = mark[0];
      for (std::size_t at = 0; at < values.size(); ++at) {
        sums[at] = values[at] == whole ? kNoSum : sums[at];
      }
      continue;
    }
    for (std::size_t at = 0; at < values.size(); at += 2) {
      if (values[at] == mark[0] && values[at + 1] == mark[1]) sums[at] = sums[at + 1] = kNoSum;
    }
  }
}

// With NaN for what is missing.
template <class T>
std::vector<double> AsDoubles(std::span<const T> values, const std::vector<Bytes>& missing,
                              std::size_t parts) {
  std::vector<double> plain(values.size(), -0.0);
  AddUp(values, missing, parts, 1, plain);
  return plain;
}

// Each pair of numbers is an interval, whose ends may be in either order.
void WidenSpans(std::span<const double> ends, std::span<double> spans) {
  for (std::size_t at = 0; at < ends.size(); at += 2) {
    const std::array all{spans[at], spans[at + 1], ends[at], ends[at + 1]};
    auto [first, second] = std::ranges::minmax(all);
    if (all[0] > all[1] || all[2] > all[3]) std::swap(first, second);
    const bool is_missing = std::ranges::any_of(all, [](double end) { return std::isnan(end); });
    spans[at] = is_missing ? kNoSum : first;
    spans[at + 1] = is_missing ? kNoSum : second;
  }
}

// The span of bounds is their mean only if they have not moved.
void DropMoved(std::span<const double> ends, std::span<double> spans) {
  for (std::size_t at = 0; at < ends.size(); ++at) {
    if (ends[at] != spans[at]) spans[at] = kNoSum;
  }
}

// What marks a missing element stays, once it has come.
template <class T>
void KeepExtremes(std::span<const T> values, const std::vector<Bytes>& missing, auto beats,
                  std::span<T> extremes) {
  constexpr std::size_t kRun = 1024;  // Loops this simple are vectorized.
  std::array<T, kRun> best{};
  for (std::size_t from = 0; from < values.size(); from += kRun) {
    const std::size_t count = std::min(kRun, values.size() - from);
    const T* const now = &values[from];
    T* const before = &extremes[from];
    for (std::size_t at = 0; at < count; ++at) {
      best[at] = beats(now[at], before[at]) ? now[at] : before[at];
    }
    if constexpr (!std::integral<T>) {
      for (std::size_t at = 0; at < count; ++at)
        best[at] = std::isnan(now[at]) ? now[at] : best[at];
    }
    for (const Bytes& bytes : missing) {
      const T mark = As<const T>(bytes)[0];
      for (const T* const side : {now, static_cast<const T*>(before)}) {
        for (std::size_t at = 0; at < count; ++at) best[at] = side[at] == mark ? mark : best[at];
      }
    }
    std::copy_n(best.begin(), count, before);
  }
}

}  // namespace

Sums::Sums(const Series& series, const Recipe& recipe)
    : spans_(series.spans),
      once_spanned_(series.once_spanned),
      least_(series.descends ? Statistic::kMax : Statistic::kMin),
      statistics_(series.statistics),
      fill_(series.form.fill),
      weighs_(recipe.span && !spans_),
      skips_(recipe.skips_missing && !spans_ && statistics_.front() != Statistic::kValue) {
  const long double scale = FirstNumberOf(series.declared, "scale_factor", 1);
  if (scale != 0)
    offset_ = static_cast<double>(FirstNumberOf(series.declared, "add_offset", 0) / scale);
  if (!spans_) digits_ = dataset::DateDigits::Of(series.declared).value_or(std::nullopt);
  const Storage storage = series.storage();
  part_type_ = PartType(storage.dtype(), series.declared);
  is_bool_ = series.declared.dtype == DType::kBool;
  parts_ = IsComplex(storage.dtype()) ? 2 : 1;
  if (!fill_.empty()) missing_.push_back(fill_);
  for (const Bytes& mark : OwnMarks(series.declared)) {
    if (Bytes stored = storage.Stored(mark); stored != fill_) missing_.push_back(std::move(stored));
  }
  WithRealType(part_type_, [&]<class T>(T) {
    std::erase_if(missing_, [](const Bytes& mark) { return std::isnan(As<const T>(mark)[0]); });
  });
  const std::size_t numbers = geometry::Elements(series.tile) * parts_;
  while (totals_.size() < statistics_.size())
    totals_.emplace_back(numbers * SizeOf(TypeOfTotal(totals_.size())));
  weights_.resize(skips_ ? numbers : 1);
}

// Some compilers write true as another byte than 1.
Bytes Sums::OnesAndZeros(ByteView tile) const {
  Bytes plain(tile.begin(), tile.end());
  const auto flatten = [&]<class T>(std::span<T> values) {
    const T mark = missing_.empty() ? 0 : As<const T>(missing_.front())[0];
    for (T& value : values) value = value > 1 && value != mark ? 1 : value;
  };
  SizeOf(part_type_) == 1 ? flatten(As<std::uint8_t>(plain)) : flatten(As<std::uint16_t>(plain));
  return plain;
}

void Sums::Add(ByteView tile, const ArraySpec& array, double weight) {
  Bytes mended = is_bool_ ? OnesAndZeros(tile) : Bytes();
  if (const std::optional<dataset::ValidRange> valid = dataset::ValidRange::Of(array)) {
    mended.assign(tile.begin(), tile.end());
    valid->MarkOthers(part_type_, fill_, mended);
  }
  if (!mended.empty()) tile = mended;
  if (steps_ == 0) {
    std::ranges::fill(weights_, 0);
    for (std::size_t each = 0; each < statistics_.size(); ++each) {
      if (IsAddedUp(statistics_[each])) {
        std::ranges::fill(As<double>(totals_[each]), -0.0);
      } else {
        std::ranges::copy(tile, totals_[each].begin());
      }
    }
  }
  if (!weighs_) weight = 1;
  WithRealType(part_type_, [&]<class T>(T) {
    skips_ ? AddPresent(As<const T>(tile), weight) : AddWhole(As<const T>(tile), weight);
  });
  ++steps_;
}

// A period has the text of its first step.
template <class T>
void Sums::AddWhole(std::span<const T> values, double weight) {
  weights_[0] += weight;
  for (std::size_t each = 0; each < statistics_.size(); ++each) {
    Bytes& total = totals_[each];
    if (statistics_[each] == Statistic::kMean && (spans_ || has_old_spans_) && steps_ > 0) {
      (spans_ ? WidenSpans : DropMoved)(AsDoubles(values, missing_, parts_), As<double>(total));
    } else if (statistics_[each] == Statistic::kMean && digits_) {
      AddUp<double>(Counted(AsDoubles(values, missing_, parts_)), {}, 1, weight, As<double>(total));
    } else if (IsAddedUp(statistics_[each])) {
      AddUp(values, missing_, parts_, statistics_[each] == Statistic::kMean ? weight : 1,
            As<double>(total));
      if (statistics_[each] != Statistic::kSum || steps_ == 0 || offset_ == 0) continue;
      for (std::size_t at = 0; at < values.size(); at += parts_) As<double>(total)[at] += offset_;
    } else if (steps_ == 0 || statistics_[each] == Statistic::kValue) {
      continue;
    } else if (statistics_[each] == least_) {
      KeepExtremes(values, missing_, std::less(), As<T>(total));
    } else {
      KeepExtremes(values, missing_, std::greater(), As<T>(total));
    }
  }
}

template <class T>
void Sums::AddPresent(std::span<const T> values, double weight) {
  std::vector<double> plain = AsDoubles(values, missing_, parts_);
  for (std::size_t at = 0; parts_ == 2 && at < plain.size(); at += 2) {
    if (std::isnan(plain[at]) || std::isnan(plain[at + 1])) plain[at] = plain[at + 1] = kNoSum;
  }
  const auto for_each_present = [&](auto use) {
    for (std::size_t at = 0; at < plain.size(); ++at) {
      if (!std::isnan(plain[at])) use(at);
    }
  };
  for (std::size_t each = 0; each < statistics_.size(); ++each) {
    const std::span sums = As<double>(totals_[each]);
    const std::span best = As<T>(totals_[each]);
    const bool keeps_least = statistics_[each] == least_;
    if (statistics_[each] == Statistic::kMean && digits_) {
      const std::vector<double> counted = Counted(plain);
      for_each_present([&](std::size_t at) { sums[at] += weight * counted[at]; });
    } else if (statistics_[each] == Statistic::kMean) {
      for_each_present([&](std::size_t at) { sums[at] += weight * plain[at]; });
    } else if (statistics_[each] == Statistic::kSum) {
      for_each_present([&](std::size_t at) {
        sums[at] += plain[at] + (weights_[at] > 0 && at % parts_ == 0 ? offset_ : -0.0);
      });
    } else {
      for_each_present([&](std::size_t at) {
        if (weights_[at] == 0 || (keeps_least ? values[at] < best[at] : values[at] > best[at]))
          best[at] = values[at];
      });
    }
  }
  for_each_present([&](std::size_t at) { weights_[at] += weight; });
}

std::vector<double> Sums::Counted(std::vector<double> values) const {
  for (double& value : values) value = digits_.value().Count(value);
  return values;
}

// Release 0.6.0 added the digits up. Their mean is that of the dates within one month.
void Sums::CountOldDigits() {
  if (statistics_.front() != Statistic::kMean) return;
  const std::span sums = As<double>(totals_.front());
  for (std::size_t at = 0; at < sums.size(); ++at) {
    const double weight = weights_[skips_ ? at : 0];
    if (weight > 0) sums[at] = weight * digits_.value().Count(sums[at] / weight);
  }
}

ByteView Sums::Row(std::size_t statistic, ByteSpan scratch) const {
  if (steps_ == 0) return {};
  if (!IsAddedUp(statistics_[statistic])) return totals_[statistic];
  const bool divides = statistics_[statistic] == Statistic::kMean && !spans_ && !has_old_spans_;
  const auto divided = [&]<class T>(T) -> ByteView {
    const std::span sums = As<const double>(totals_[statistic]);
    const std::span row = As<T>(scratch).first(sums.size());
    const auto result = [&](double sum, double weight) {
      const double value = weight == 0 ? kNoSum : sum / (divides ? weight : 1);
      return static_cast<T>(digits_ && divides ? digits_->Spell(value) : value);
    };
    if (skips_) {
      std::ranges::transform(sums, weights_, row.begin(), result);
    } else {
      std::ranges::transform(sums, row.begin(),
                             [&, all = weights_[0]](double sum) { return result(sum, all); });
    }
    return as_bytes(row);
  };
  return TypeOfMean(part_type_) == DType::kFloat32 ? divided(float{}) : divided(double{});
}

DType Sums::TypeOfTotal(std::size_t statistic) const {
  return IsAddedUp(statistics_[statistic]) ? DType::kFloat64 : part_type_;
}

Sums::Saved Sums::Save() const {
  Saved saved{steps_};
  const auto add_frame = [&](ByteView values, DType dtype) {
    const ByteView frame = Compress(values, SizeOf(dtype), Compressor::kLz4);
    saved.frames.emplace_back(frame.begin(), frame.end());
  };
  for (std::size_t each = 0; steps_ > 0 && each < totals_.size(); ++each)
    add_frame(totals_[each], TypeOfTotal(each));
  if (steps_ > 0 && (weighs_ || skips_)) add_frame(as_bytes(std::span(weights_)), DType::kFloat64);
  if ((once_spanned_ && !has_old_spans_) || digits_) saved.frames.emplace_back();
  return saved;
}

// The weights follow the totals, unless the number of steps tells them. Where release 0.5.0 kept
// spans, one more frame, which is empty, says that these are sums. For digits, it says that they
// are sums of dates.
bool Sums::Restore(const Saved& saved) {
  steps_ = saved.steps;
  if (steps_ == 0) return true;
  std::span frames(saved.frames);
  has_old_spans_ = once_spanned_ && frames.size() <= totals_.size();
  const bool is_marked = !frames.empty() && frames.back().empty();
  if (is_marked) frames = frames.first(frames.size() - 1);
  weights_[0] = static_cast<double>(steps_);
  if (weighs_ || skips_) {
    if (frames.empty() || !Decompress(frames.back(), as_writable_bytes(std::span(weights_))))
      return false;
    frames = frames.first(frames.size() - 1);
  }
  if (!std::ranges::equal(frames, totals_, Decompress)) return false;
  if (digits_ && !is_marked) CountOldDigits();
  return true;
}

}  // namespace sluice::archive
