// The requests that a rank has posted to PnetCDF and not waited for. The program gets ids of the
// layer's own, and the real driver hears only of the ids that it gave out.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "format/pnetcdf_file.h"
#include "layer/scatter.h"

namespace sluice::netcdf::pnetcdf {

inline constexpr int kNoRequest = -1;

struct Posted {
  Ticket ticket = 0;
  bool writes = false;
  int real_id = kNoRequest;
  Offset buffered_bytes = 0;    // Of the attached buffer, that the real driver has not counted.
  std::function<int()> read{};  // If the layer serves it. Gives PnetCDF's status.
  int* status = nullptr;        // Once it is taken, if the program asks for that.
};

class Requests {
 public:
  struct Taken {
    // Calls `real` once, with a count, ids and statuses.
    void PassOn(const std::function<int(int, int*, int*)>& real);
    void Note(const Posted& posted, int own_status);

    std::vector<Posted> all;  // In the order in which they were posted.
    int status = 0;           // The first failure.
  };

  [[nodiscard]] int size() const { return static_cast<int>(posted_.size()); }
  [[nodiscard]] Offset buffered_bytes() const { return buffered_bytes_; }

  [[nodiscard]] Ticket NextTicket() { return ++tickets_; }
  // Gives its id.
  [[nodiscard]] int Add(Posted posted);

  // These take the arguments of ncmpi_wait: a list, or a negative count for all of some kind.
  [[nodiscard]] Taken TakeNamed(int count, int* ids, int* statuses);
  // A wait also takes a list that is as long as the queue for all of it, whatever its ids.
  [[nodiscard]] Taken Take(int count, int* ids, int* statuses);

 private:
  void Move(int id, int* status, Taken& taken);

  std::map<int, Posted> posted_;
  Ticket tickets_ = 0;
  Offset buffered_bytes_ = 0;
};

}  // namespace sluice::netcdf::pnetcdf
