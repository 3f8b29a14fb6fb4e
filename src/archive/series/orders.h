// How the parts of an archive work together, through files in its folder.
//
// Part 0 alone is the stream's consumer, and decides which step goes into which row. It posts one
// order at a time, and the steps count once every part has reported that its share is on the disk.
// So the others keep no state, and their number may change from one run to the next.
#pragma once

#include <filesystem>
#include <functional>
#include <variant>

#include "archive/crew.h"
#include "archive/series/step_log.h"

namespace sluice::archive {

// The steps that are written together.
struct Round {
  std::vector<LoggedStep> steps{};
  // These rows are written, and all later ones are void.
  std::uint64_t first_row = 0;
  std::uint64_t end_row = 0;
  std::optional<LoggedStep> summed_to{};  // The first row begins with the sums of this step.
  std::string cluster{};                  // Of the steps, as in Connected.
  // By series: one past the last earlier row that has it. That row's chunks must exist.
  std::vector<std::uint64_t> filled_to{};
};

struct Order {
  struct Wait {};
  struct Write {
    Round round;
    std::uint64_t catalog = 0;  // Its version.
  };
  // Part 0 has ended.
  struct Leave {
    std::optional<Error> failure{};
    std::uint64_t stream_end = 0;  // Otherwise, tells this end of the stream from a later one.
  };

  std::uint64_t id = 0;
  std::uint64_t parts = 1;
  std::variant<Wait, Write, Leave> what{};
  std::uint64_t leader = 0;  // Drawn by each process that is part 0.
};

class Orders {
 public:
  // `may_lead` is asked whenever part 0 is about to change the folder.
  Orders(
      const std::filesystem::path& archive, const Options& options,
      std::function<Status()> may_lead = [] { return Status(); });
  Orders(const Orders&) = delete;
  Orders& operator=(const Orders&) = delete;
  ~Orders();

  // For part 0. When TakeOver returns, no part is still at work on an order of an earlier run.
  [[nodiscard]] Status TakeOver();
  // See fence.h. It is there from TakeOver on.
  [[nodiscard]] std::filesystem::path Bin() const;
  // Fails once another process has become part 0.
  [[nodiscard]] Status CheckLead() const;
  [[nodiscard]] Status Post(decltype(Order::what) what);
  // However long it takes. Gives the first failure, but only once all have reported.
  [[nodiscard]] Status AwaitReports() const;

  // For the other parts. None while there is no order for this number of parts.
  [[nodiscard]] std::optional<Order> Current() const;
  // Does the work and reports it, unless that was done before or the order has been replaced.
  // `work` is told whether another process has been this part since the last time.
  [[nodiscard]] Status Obey(const Order& order, const std::function<Status(bool)>& work) const;

  // Asks often at first, and is gentle on the file system when the wait is long. `done` is given
  // the time that has been waited.
  [[nodiscard]] Status Poll(const std::function<bool(Duration)>& done) const;

 private:
  [[nodiscard]] std::filesystem::path ReportOf(std::size_t part) const;
  [[nodiscard]] Status Replace(decltype(Order::what) what);

  const std::filesystem::path folder_;
  const Options& options_;
  const std::function<Status()> may_lead_;
  const std::uint64_t leader_;
  bool has_led_ = false;
  std::uint64_t posted_ = 0;
};

}  // namespace sluice::archive
