// The archive as a consumer: which steps are due to it, and what else the stream has to tell.
#pragma once

#include <variant>

#include "archive/crew.h"
#include "archive/live_step.h"
#include "archive/series/recipe.h"
#include "archive/series/step_log.h"

namespace sluice::archive {

class Feed {
 public:
  using Steps = std::vector<LiveStep>;
  struct Rewound {
    Step first = 0;
    core::Attempt attempt = 0;
  };
  struct Ended {
    Status verdict;
  };
  using News = std::variant<Steps, Rewound, Ended>;

  Feed(const Recipe& recipe, std::string group, const Client& client, const Options& options)
      : recipe_(recipe), group_(std::move(group)), client_(client), options_(options) {}

  // Makes the group a consumer of the stream, unless the model has.
  [[nodiscard]] Status Join();
  // The log's source with this stream in it. Unless that is the very one which the log has
  // followed, all steps so far become unproven.
  [[nodiscard]] Result<StepLog::Source> Identify(const StepLog& log,
                                                 const std::string& cluster) const;
  // Whether the group's progress may be that which led to the log's steps. It proves nothing, since
  // the group may have read into another folder. Reading a step changes the answer.
  [[nodiscard]] Result<bool> MayContinue(const StepLog::Source& source,
                                         const std::string& cluster) const;
  // Starts again at the oldest step that is not released.
  [[nodiscard]] Status Restart();
  // Waits for a step, and adds those that are ready behind it, up to `most` and a round's worth of
  // bytes. They are held, but not pinned. There may be none, if the recipe takes none that came.
  [[nodiscard]] Result<News> Await(std::size_t most);
  // Once a rewind has been dealt with. Until then no other call may be made.
  [[nodiscard]] Status Confirm();
  [[nodiscard]] Status Release(Step step) const;
  // Until it has seen one of the recipe's arrays, their names may be mistyped. So it releases the
  // steps that lack them only when no more come, and at the end of the stream only by this call.
  [[nodiscard]] Status ReleaseSpared();

 private:
  [[nodiscard]] Result<News> Gather(OpenStep first, std::size_t most);
  [[nodiscard]] Result<News> Interpret(const Error& error);
  [[nodiscard]] Result<News> MeetRewind(Step first) const;
  [[nodiscard]] Result<News> MeetUnfinished(const Error& error);
  [[nodiscard]] Status RetireOtherRanks(const Declaration& declaration);
  [[nodiscard]] std::uint64_t WeightOf(const OpenStep& step);
  void TellOnce(const std::string& line);

  const Recipe& recipe_;
  const std::string group_;
  const Client& client_;
  const Options& options_;
  std::optional<Reader> reader_;
  Rank ranks_ = 1;  // Of the group, as far as they have been dealt with.
  bool has_checked_names_ = false;
  bool has_taken_any_ = false;
  std::vector<Step> spared_;
  std::string last_told_;
};

}  // namespace sluice::archive
