#include "archive/series/orders.h"

#include <unistd.h>

#include <thread>

#include "archive/fence.h"
#include "archive/files.h"
#include "archive/folder_lock.h"
#include "archive/series/catalog.h"
#include "archive/series/checked_file.h"
#include "base/text.h"
#include "launch/data_folder.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOrderFile = "order";

struct PartReport {
  std::uint64_t order = 0;
  std::optional<Error> failure{};
};

Result<FolderLock> LockPart(const fs::path& part, Timeout timeout) {
  return LockFolder(part, part / "lock", timeout);
}

}  // namespace

Orders::Orders(const fs::path& archive, const Options& options, std::function<Status()> may_lead)
    : folder_(OwnFolder(archive) / "parts"),
      options_(options),
      may_lead_(std::move(may_lead)),
      leader_(launch::RandomId()) {}

// A part has the turn in its own folder while it works, and looks at the order again once it has.
fs::path Orders::ReportOf(std::size_t part) const {
  return folder_ / fmt::format("part-{}", part) / "report";
}

Orders::~Orders() { ::rmdir(Bin().c_str()); }

fs::path Orders::Bin() const { return folder_ / fmt::format("bin-{:016x}", leader_); }

// The bins are listed before the lead is checked, so none of them is a successor's.
Status Orders::TakeOver() {
  const std::vector<fs::path> bins = launch::EntriesStartingWith(folder_, "bin-");
  Status status = launch::CreateFolders(Bin()).and_then([&] { return Replace(Order::Wait{}); });
  for (const fs::path& bin : bins) {
    if (status && bin != Bin()) status = Remove(bin);
  }
  for (const fs::path& part : launch::EntriesStartingWith(folder_, "part-")) {
    if (status) status = LockPart(part, options_.patience).map([](const auto&) {});
  }
  for (std::size_t part = 1; status && part < options_.part.count; ++part) {
    const fs::path report = ReportOf(part);
    status = launch::CreateFolders(report.parent_path())
                 .and_then([&] { return WriteChecked(report, PartReport{}); })
                 .and_then([&] { return SyncFolder(report.parent_path()); });
  }
  return status.and_then([&] { return SyncFolder(folder_); });
}

Status Orders::CheckLead() const {
  if (Status may = may_lead_(); !may || !has_led_) return may;
  const Result<Order> order = ReadChecked<Order>(folder_ / kOrderFile);
  if (!order || order->leader == leader_) return {};
  return Fail(Code::kUnavailable, "another sluice command has taken over {}",
              Quoted(folder_.parent_path().parent_path().native()));
}

Status Orders::Post(decltype(Order::what) what) {
  return options_.part.count == 1 ? CheckLead() : Replace(std::move(what));
}

Status Orders::Replace(decltype(Order::what) what) {
  posted_ = launch::RandomId();
  const Order order{posted_, options_.part.count, std::move(what), leader_};
  return CheckLead().and_then([&] { return WriteChecked(folder_ / kOrderFile, order); }).map([&] {
    has_led_ = true;
  });
}

Status Orders::AwaitReports() const {
  Status first;
  for (std::size_t part = 1; part < options_.part.count; ++part) {
    Result<PartReport> report;
    bool has_told = false;
    Status waited = Poll([&](Duration so_far) {
      if (so_far > options_.patience && !std::exchange(has_told, true)) {
        options_.tell(fmt::format("Waiting for part {}/{}: start it again if it has stopped", part,
                                  options_.part.count));
      }
      report = ReadChecked<PartReport>(ReportOf(part));
      return report && report->order == posted_;
    });
    if (!waited) return waited;
    if (const std::optional<Error>& failure = report->failure; first && failure) {
      first = Fail(failure->code, "part {}: {}", part, failure->message);
    }
  }
  return first;
}

std::optional<Order> Orders::Current() const {
  Result<Order> order = ReadChecked<Order>(folder_ / kOrderFile);
  if (!order || order->parts != options_.part.count) return std::nullopt;
  return std::move(*order);
}

Status Orders::Obey(const Order& order, const std::function<Status(bool)>& work) const {
  const fs::path path = ReportOf(options_.part.index);
  const Result<FolderLock> turn = LockPart(path.parent_path(), options_.patience);
  if (!turn) return Fail(turn.error());
  // Rows that have been reported may have been released, and must never be written again.
  const Result<PartReport> last = ReadChecked<PartReport>(path);
  if (!last && last.error().code != Code::kDataLost) return Fail(last.error());
  if ((last && last->order == order.id) || Current().value_or(Order{}).id != order.id) return {};
  const fs::path holder = path.parent_path() / "holder";
  const bool was_another = ReadChecked<std::uint64_t>(holder) != leader_;
  if (Status taken = was_another ? WriteChecked(holder, leader_) : Status(); !taken) return taken;
  const Fence fence([&]() -> Status {
    if (ReadChecked<std::uint64_t>(holder) == leader_ && Current().value_or(Order{}).id == order.id)
      return {};
    return Fail(Code::kUnavailable, "another sluice command has taken over its work");
  });
  PartReport report{order.id};
  if (const Status done = work(was_another); !done) {
    if (done.error().code == Code::kCancelled) return done;
    report.failure = done.error();
  }
  return Fence::Check() ? WriteChecked(path, report) : Status();
}

Status Orders::Poll(const std::function<bool(Duration)>& done) const {
  for (Duration waited{}; !done(waited);) {
    if (options_.client.interrupted && options_.client.interrupted()) {
      return Fail(Code::kCancelled, "interrupted");
    }
    const Duration pause = std::clamp<Duration>(waited / 20, 1ms, 200ms);
    std::this_thread::sleep_for(pause);
    waited += pause;
  }
  return {};
}

}  // namespace sluice::archive
