#include "layer/scatter.h"

#include <cstring>
#include <numeric>
#include <ranges>

namespace sluice::netcdf {
namespace {

constexpr std::size_t kLeastMeanBox = 256;  // Elements. Smaller ones are cheaper as a list.
constexpr std::size_t kMostPlans = 64;

struct Stored {
  Run run;
  std::uint64_t offset;
};

Dims IndexOf(std::uint64_t element, std::span<const std::uint64_t> shape) {
  Dims index(shape.size());
  for (std::size_t axis = shape.size(); axis-- > 0; element /= shape[axis]) {
    index[axis] = element % shape[axis];
  }
  return index;
}

// Without what later ones overwrite, and in the order of their values.
std::vector<Stored> Uncovered(const std::vector<Stored>& all) {
  std::vector<Stored> standing;
  std::map<std::uint64_t, std::uint64_t> later;  // Disjoint runs: the first of each, by its end.
  for (const auto& [run, offset] : all | std::views::reverse) {
    const auto keep = [&, origin = offset - run.first](std::uint64_t first, std::uint64_t end) {
      if (first < end) standing.push_back({{first, end - first}, origin + first});
    };
    std::uint64_t first = run.first;
    std::uint64_t done = run.first;
    for (auto each = later.upper_bound(run.first); each != later.end() && each->second < run.end();
         each = later.erase(each)) {
      keep(done, each->second);
      first = std::min(first, each->second);
      done = each->first;
    }
    keep(done, run.end());
    later[std::max(done, run.end())] = first;
  }
  std::ranges::sort(standing, {}, &Stored::offset);
  return standing;
}

// Joins boxes that follow each other both in the variable and in memory, and gives up at too many.
class Boxes {
 public:
  Boxes(const Variable& variable, std::size_t most) : shape_(variable.shape), most_(most) {}

  void Add(Box box, std::uint64_t offset) {
    if (IsFull()) return;
    parts_.push_back({std::move(box), offset});
    while (parts_.size() > 1 && Join(parts_[parts_.size() - 2], parts_.back())) parts_.pop_back();
  }

  void Add(Run run, std::uint64_t offset) {
    while (run.count > 0 && !IsFull()) {
      Box box{IndexOf(run.first, shape_), Dims(shape_.size())};
      std::ranges::fill(box.count, 1);
      std::uint64_t elements = 1;
      for (std::size_t axis = shape_.size(); axis-- > 0;) {
        box.count[axis] = std::min(shape_[axis] - box.start[axis], run.count / elements);
        elements *= box.count[axis];
        if (box.count[axis] < shape_[axis]) break;
      }
      Add(std::move(box), std::exchange(offset, offset + elements));
      run = {run.first + elements, run.count - elements};
    }
  }

  // Empty if they are too many.
  std::vector<Plan::Part> Take() {
    return parts_.size() <= most_ ? std::move(parts_) : std::vector<Plan::Part>();
  }

 private:
  // The last few may yet be joined.
  [[nodiscard]] bool IsFull() const { return parts_.size() > most_ + kMaxAxes; }

  static bool Join(Plan::Part& part, const Plan::Part& next) {
    if (part.offset + ElementsOf(part.box) != next.offset) return false;
    Box& box = part.box;
    std::size_t along = 0;
    while (along + 1 < box.start.size() && box.start[along] == next.box.start[along] &&
           box.count[along] == 1 && next.box.count[along] == 1) {
      ++along;
    }
    if (box.start[along] + box.count[along] != next.box.start[along]) return false;
    for (std::size_t axis = along + 1; axis < box.start.size(); ++axis) {
      if (box.start[axis] != next.box.start[axis] || box.count[axis] != next.box.count[axis])
        return false;
    }
    box.count[along] += next.box.count[along];
    return true;
  }

  std::span<const std::uint64_t> shape_;
  std::size_t most_;
  std::vector<Plan::Part> parts_;
};

}  // namespace

template <class Visit>
void Scatter::ForEachRunOf(const Variable& variable, const Entry& entry, Visit visit) const {
  if (entry.is_run) return visit(Run{entry.first, entry.size}, entry.offset);
  const std::size_t axes = variable.shape.size();
  const Dims start = IndexOf(entry.first, variable.shape);
  const std::size_t* const form = &forms_[entry.size];
  const Slab slab{{start.data(), axes},
                  {form, axes},
                  {reinterpret_cast<const std::ptrdiff_t*>(form + axes), axes}};
  ForEachRun(variable.shape, slab, [&](std::size_t first, std::size_t done, std::size_t count) {
    visit(Run{first, count}, entry.offset + done);
  });
}

bool Scatter::Write(const Variable& variable, Slab slab, Memory<const std::byte> from,
                    Ticket ticket) {
  const std::uint64_t count = slab.elements();
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  for (std::size_t axis = 0; axis < variable.shape.size(); ++axis) {
    first = first * variable.shape[axis] + slab.start[axis];
    last =
        last * variable.shape[axis] + slab.start[axis] + (slab.count[axis] - 1) * slab.Stride(axis);
  }
  const bool is_run = last - first + 1 == count;
  const std::uint64_t offset = stored_;
  std::byte* const to = Grow(variable, count);
  std::vector<Entry>& entries = ticket == 0 ? entries_ : posted_[ticket].entries;
  (ticket == 0 ? elements_ : posted_[ticket].elements) += count;
  if (Entry* const before = entries.empty() ? nullptr : &entries.back();
      is_run && before != nullptr && before->is_run && before->first + before->size == first &&
      before->offset + before->size == offset) {
    before->size += count;
  } else {
    entries.push_back({first, offset, is_run, is_run ? count : FormOf(slab)});
  }
  return Convert(from, {to, variable.dtype}, count, variable.fill);
}

// Large blocks move by their pages, so no second copy is ever held.
std::byte* Scatter::Grow(const Variable& variable, std::uint64_t elements) {
  const std::size_t width = SizeOf(variable.dtype);
  if (const std::uint64_t needed = (stored_ + elements) * width; needed > capacity_bytes_) {
    const std::uint64_t bytes = std::max(needed, capacity_bytes_ + capacity_bytes_ / 4);
    void* const moved = std::realloc(values_.get(), bytes);  // NOLINT(*-no-malloc)
    if (moved == nullptr) throw std::bad_alloc();
    std::ignore = values_.release();
    values_.reset(static_cast<std::byte*>(moved));
    capacity_bytes_ = bytes;
  }
  return &values_[std::exchange(stored_, stored_ + elements) * width];
}

std::uint64_t Scatter::FormOf(Slab slab) {
  const std::size_t size = 2 * slab.count.size();
  forms_.insert(forms_.end(), slab.count.begin(), slab.count.end());
  for (std::size_t axis = 0; axis < slab.count.size(); ++axis) forms_.push_back(slab.Stride(axis));
  if (const std::span all(forms_);
      all.size() > size && std::ranges::equal(all.last(size), all.last(2 * size).first(size))) {
    forms_.resize(all.size() - size);
  }
  return forms_.size() - size;
}

void Scatter::Complete(Ticket ticket) {
  const auto posted = posted_.extract(ticket);
  if (!posted) return;
  std::ranges::copy(posted.mapped().entries, std::back_inserter(entries_));
  elements_ += posted.mapped().elements;
}

std::vector<Run> Scatter::Runs(const Variable& variable) const {
  std::vector<Run> runs;
  for (const Entry& entry : entries_)
    ForEachRunOf(variable, entry, [&](Run run, std::uint64_t) { runs.push_back(run); });
  return United(std::move(runs));
}

Result<std::shared_ptr<const Plan>> Scatter::PlanOf(const Variable& variable, Plans& plans) const {
  const std::array keys{
      DigestOf(std::as_bytes(std::span(entries_))), DigestOf(std::as_bytes(std::span(forms_))),
      DigestOf(std::as_bytes(std::span(variable.shape))), Digest{stored_, plans.most_parts}};
  const Digest key = DigestOf(std::as_bytes(std::span(keys)));
  if (const auto found = plans.known.find(key); found != plans.known.end()) return found->second;

  Plan plan{Portion::Of(Runs(variable))};
  const bool overlaps = plan.portion.elements < elements_;
  const auto standing = [&] {
    std::vector<Stored> all;
    for (const Entry& entry : entries_) {
      ForEachRunOf(variable, entry, [&](Run run, std::uint64_t at) { all.push_back({run, at}); });
    }
    if (overlaps) all = Uncovered(all);
    return all;
  };
  Boxes boxes(variable,
              std::max<std::size_t>(2, std::min(plans.most_parts, elements_ / kLeastMeanBox)));
  if (overlaps) {
    for (const auto& [run, offset] : standing()) boxes.Add(run, offset);
  } else {
    const std::size_t axes = variable.shape.size();
    for (const Entry& entry : entries_) {
      const std::size_t* const form = entry.is_run ? nullptr : &forms_[entry.size];
      if (form != nullptr && std::cmp_equal(std::count(form + axes, form + 2 * axes, 1), axes)) {
        boxes.Add({IndexOf(entry.first, variable.shape), {form, form + axes}}, entry.offset);
      } else {
        ForEachRunOf(variable, entry, [&](Run run, std::uint64_t at) { boxes.Add(run, at); });
      }
    }
  }
  plan.parts = boxes.Take();
  if (plan.parts.empty() && elements_ > 0) {
    std::vector<std::int64_t> indices(stored_, IndexList::kSkip);
    for (const auto& [run, offset] : standing()) {
      const std::span places = std::span(indices).subspan(offset, run.count);
      std::iota(places.begin(), places.end(), static_cast<std::int64_t>(run.first));
    }
    Result<IndexList> list =
        IndexList::Of(indices, static_cast<std::uint32_t>(variable.shape.size()));
    if (!list) return Fail(list.error());
    plan.list = std::move(*list);
  }
  if (plans.known.size() >= kMostPlans) plans.known.clear();
  return plans.known[key] = std::make_shared<const Plan>(std::move(plan));
}

void Scatter::WriteFill(const Variable& variable, Run run) {
  entries_.push_back({run.first, stored_, true, run.count});
  elements_ += run.count;
  FillWith(variable.fill, {Grow(variable, run.count), run.count * variable.fill.size()});
}

Digest Scatter::DigestOfWhole(const Variable& variable) const {
  const std::size_t width = SizeOf(variable.dtype);
  Bytes whole(variable.bytes());
  for (const Entry& entry : entries_) {
    ForEachRunOf(variable, entry, [&](Run run, std::uint64_t offset) {
      std::memcpy(&whole[run.first * width], &values_[offset * width], run.count * width);
    });
  }
  return DigestOf(whole);
}

void Scatter::AddPieces(const Variable& variable, const Plan& plan,
                        std::vector<Source>& pieces) const {
  if (plan.list)
    pieces.push_back(
        {variable.name, {{0}, {stored_}}, variable.dtype, values_.get(), {}, plan.list});
  for (const auto& [box, offset] : plan.parts)
    pieces.push_back(
        {variable.name, box, variable.dtype, &values_[offset * SizeOf(variable.dtype)]});
}

void Scatter::Withdraw() {
  entries_.clear();
  elements_ = 0;
  if (!posted_.empty()) return;
  forms_.clear();
  stored_ = 0;
}

void Scatter::Clear() {
  posted_.clear();
  Withdraw();
}

}  // namespace sluice::netcdf
