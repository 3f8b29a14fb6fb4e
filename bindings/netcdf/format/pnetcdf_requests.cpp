#include "format/pnetcdf_requests.h"

#include <algorithm>
#include <ranges>

namespace sluice::netcdf::pnetcdf {
namespace {

constexpr int kAllRequests = -1;
constexpr int kAllGets = -2;
constexpr int kAllPuts = -3;
constexpr int kUnknownRequest = -212;  // NC_EINVAL_REQUEST

bool IsAmong(const Posted& posted, int kind) {
  return kind == kAllRequests || kind == (posted.writes ? kAllPuts : kAllGets);
}

}  // namespace

// PnetCDF gives the statuses of a whole queue in that one's order, which is also the order here.
void Requests::Taken::PassOn(const std::function<int(int, int*, int*)>& real) {
  auto reals =
      all | std::views::filter([](const Posted& each) { return each.real_id != kNoRequest; });
  std::vector<int> ids;
  for (const Posted& posted : reals) ids.push_back(posted.real_id);
  std::vector<int> statuses(ids.size());
  const int all_together = real(static_cast<int>(ids.size()), ids.data(), statuses.data());
  if (status == 0) status = all_together;
  for (std::size_t i = 0; const Posted& posted : reals) Note(posted, statuses[i++]);
}

void Requests::Taken::Note(const Posted& posted, int own_status) {
  if (posted.status != nullptr) *posted.status = own_status;
  if (status == 0) status = own_status;
}

int Requests::Add(Posted posted) {
  const int id = posted_.empty() ? 0 : posted_.rbegin()->first + 1;
  buffered_bytes_ += posted.buffered_bytes;
  posted_[id] = std::move(posted);
  return id;
}

Requests::Taken Requests::TakeNamed(int count, int* ids, int* statuses) {
  Taken taken;
  for (auto next = posted_.begin(); count < 0 && next != posted_.end();) {
    if (const auto& [id, posted] = *next++; IsAmong(posted, count)) Move(id, nullptr, taken);
  }
  for (int i = 0; i < count; ++i) {
    int* const status = statuses != nullptr ? &statuses[i] : nullptr;
    const bool is_known = posted_.contains(ids[i]);
    taken.Note({.status = status}, is_known || ids[i] == kNoRequest ? 0 : kUnknownRequest);
    if (is_known) Move(std::exchange(ids[i], kNoRequest), status, taken);
  }
  std::ranges::sort(taken.all, {}, &Posted::ticket);
  return taken;
}

Requests::Taken Requests::Take(int count, int* ids, int* statuses) {
  const auto is_of_one_kind = [&] {
    const auto puts = std::ranges::count_if(std::views::values(posted_), &Posted::writes);
    return puts == 0 || puts == count;
  };
  if (count == size() && (statuses == nullptr || is_of_one_kind()))
    std::ranges::copy(std::views::keys(posted_), ids);
  return TakeNamed(count, ids, statuses);
}

void Requests::Move(int id, int* status, Taken& taken) {
  Posted& posted = taken.all.emplace_back(std::move(posted_.extract(id).mapped()));
  posted.status = status;
  buffered_bytes_ -= posted.buffered_bytes;
}

}  // namespace sluice::netcdf::pnetcdf
