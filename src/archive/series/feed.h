// The archive as a consumer: which steps are due to it, and what else the stream has to tell.
#pragma once

#include <variant>

#include "archive/crew.h"
#include "archive/live_step.h"
#include "archive/series/early_coordinates.h"
#include "archive/series/follow.h"
#include "archive/series/probation.h"
#include "archive/series/set_aside.h"
#include "archive/series/shelf.h"
#include "archive/series/stream_view.h"

namespace sluice::archive {

class Feed {
 public:
  using Steps = std::vector<LiveStep>;
  struct Rewound {};
  struct Ended {
    Status verdict;
  };
  using News = std::variant<Steps, Rewound, Ended>;

  Feed(const std::filesystem::path& folder, std::uint64_t folder_id, const Recipe& recipe,
       const FollowChoices& choices, const Client& client, const Options& options, Crew& crew)
      : folder_(folder),
        folder_id_(folder_id),
        recipe_(recipe),
        choices_(choices),
        group_(choices.group),
        client_(client),
        options_(options),
        crew_(crew),
        shelf_(ShelfBefore(folder, recipe), client, options, recipe.arrays),
        early_coordinates_(folder, recipe, client, options) {}

  // Makes the group a consumer of the stream, unless the model has.
  [[nodiscard]] Status Join(const Catalog& catalog, const StreamView& view);
  // Starts again at the oldest step that is not released.
  [[nodiscard]] Status Restart();
  // Waits for a step, and adds those that are ready behind it, up to `most` and a round's worth of
  // bytes. They are held, but not pinned. There may be none, if the recipe takes none that came.
  [[nodiscard]] Result<News> Await(std::size_t most);
  // Once a rewind has been dealt with. Until then no other call may be made.
  [[nodiscard]] Status Confirm();
  // For steps that the archive is done with. They stay held while the recipe is on probation.
  [[nodiscard]] Status Release(const Steps& steps);

  // If a change of the group's size has ended the retirements of its other ranks.
  [[nodiscard]] Status RetireAgain(const StreamView& view);

  // Names the steps between the log's last and `end` that never came, though the recipe takes them.
  void TellOfMissed(const StreamView& view, const StepLog& log, Step end);
  // The steps from there on are due again, if the log has had them or they were missed.
  void AccountFrom(Step first, const StepLog& log);
  // Adds those that have been missed, but for the ones that the user accepts.
  void NoteMissed(StepLog::Source& source);

 private:
  [[nodiscard]] Status Subscribe(std::uint64_t every);
  [[nodiscard]] Status ReleaseAll(const std::vector<Step>& steps) const;
  // Gives how long the archive may then wait for a step.
  [[nodiscard]] Result<Timeout> YieldToModel();
  [[nodiscard]] Result<News> Gather(OpenStep first, std::size_t most);
  [[nodiscard]] Result<News> Interpret(const Error& error);
  [[nodiscard]] Result<News> MeetUnfinished(const Error& error);
  [[nodiscard]] Status RetireOtherRanks(const Declaration& declaration);
  [[nodiscard]] Status RetireRanksBelow(Rank end);
  [[nodiscard]] Status CheckForBacklog(const OpenStep& step, bool is_taken);
  [[nodiscard]] std::uint64_t WeightOf(const OpenStep& step) const;
  void TellOnce(const std::string& line);

  const std::filesystem::path& folder_;
  std::uint64_t folder_id_;
  const Recipe& recipe_;
  const FollowChoices& choices_;
  const std::string& group_;
  const Client& client_;
  const Options& options_;
  Crew& crew_;
  std::optional<Reader> reader_;
  Rank ranks_ = 1;  // Of the group, as far as they have been dealt with.
  std::optional<Probation> probation_;
  Shelf shelf_;
  EarlyCoordinates early_coordinates_;
  Instant next_look_{};  // At whether the held steps are in the way.
  bool may_meet_backlog_ = false;
  std::uint64_t asked_every_ = 1;
  bool is_provisional_ = false;  // As it last subscribed.
  core::StepSet due_to_others_;
  std::optional<Step> subscribed_from_;  // None if only the model's declarations name the group.
  core::StepSet came_;                   // Since the last account of those that did not,
  std::optional<Step> accounted_to_;     // which reached so far.
  core::StepSet missed_;
  bool is_named_ = false;  // By a step's declaration.
  Step reached_ = 0;       // By the group, before this process.
  // An earlier process may have released these with no row, for lack of the arrays.
  Step passed_before_ = 0;
  Step unnoted_before_ =
      0;                    // The group may have had these under release 0.5.0, which kept no note.
  Step taken_over_at_ = 0;  // Whoever had the group before a new folder has had the earlier steps.
  std::string last_told_;
};

}  // namespace sluice::archive
