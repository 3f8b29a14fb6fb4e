// What a draft has taken and not yet saved, and how it has fared. See journal/drafts.md.
//
// Small adds are checked and copied on the caller's thread, and never meet the loop one by one.
// Each of the draft's other calls is a put, which first saves the adds that are held here.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "client/states/states.h"
#include "client/writing/bundle.h"

namespace sluice::client {

// Any thread may use it, except where this says otherwise.
class DraftState {
 public:
  enum class Next : std::uint8_t {
    kNothing,
    kAnnounce,  // It is the first add, so the step is to be declared in the background.
    kSend,      // What is held is to be saved in the background.
    kPut,       // It has not been taken, and is to be put.
  };

  // `schema` is null if somebody else declares the step.
  DraftState(Step step, Rank participant, std::shared_ptr<const Schema> schema)
      : step_(step), participant_(participant), schema_(std::move(schema)) {}

  [[nodiscard]] Step step() const { return step_; }
  // Takes a copy of an add, if it may.
  [[nodiscard]] Result<Next> Hold(std::span<const Source> pieces);
  // `Hold` does this whenever it asks for a call that saves, and so does a seal.
  void EndSpell();
  // For Writing::PutToDraft. With no pieces and no seal, it only saves what is held,
  // but for the joinable adds of a spell that has not ended.
  [[nodiscard]] static PutCall CallOf(std::shared_ptr<DraftState> draft, std::vector<Source> pieces,
                                      bool seal);

  // Only the first reason counts, and none once it has sealed.
  void End(Error why);
  void Drop() noexcept;
  [[nodiscard]] Status Standing() const;
  // It stands, and has neither sealed nor begun to.
  [[nodiscard]] Status TakesMore() const;
  [[nodiscard]] bool sealed() const;
  [[nodiscard]] bool WasRefused() const;
  // Whether a seal from elsewhere would leave something out.
  [[nodiscard]] bool IsUnsettled() const;
  // Whether it holds adds, and its caller has no reason to doubt them.
  [[nodiscard]] bool HoldsUnawares() const;
  // Whether there has been an add since the last call of this.
  [[nodiscard]] bool TakeActivity();

  // The rest are for the loop, which alone may use the calls that they give.

  void NoteBegun(const PutCall& call);
  // `outcome` is empty if the call was cut short.
  void NoteEnded(PutCall call, const std::optional<Status>& outcome);
  void Learn(std::shared_ptr<const Schema> schema);
  // The serial of the next add that is held.
  [[nodiscard]] std::uint64_t adds() const;
  // The oldest adds that are not saved.
  [[nodiscard]] std::vector<PutCall*> Unsaved(std::size_t most);
  // Those of the oldest, or null. Unlike `Unsaved`, it leaves a bundle open for more adds.
  [[nodiscard]] PastPut::Contents FirstContents() const;
  // The oldest add that it holds is a bundle. This makes each of its puts an add again.
  void Unbundle();
  // Frees the oldest adds, as far as they are saved, and tells `unsaved`.
  void FreeSaved(UnsavedPuts& unsaved);
  // Of each add that is not saved, unless it was refused for good.
  void NoteUnsavedIn(UnsavedPuts& unsaved) const;
  // If it has failed, the cluster may not have heard of its step.
  void NoteUnmadeIn(WriterState& writer) const;

  // Its caller has been given the refusal that ended it.
  const std::shared_ptr<UnsavedPuts::Notice> refusal = std::make_shared<UnsavedPuts::Notice>();
  bool retired = false;  // Its writer has taken over what it left unsaved.

 private:
  struct Held {
    PutCall call;
    Bytes places{};             // As UnsavedPuts encodes them, unless the call has a bundle.
    std::uint64_t counted = 0;  // Its cost when it was added, which a new cut does not change.

    // What it takes of the buffer.
    [[nodiscard]] std::uint64_t cost() const;
    [[nodiscard]] Bytes Places() const { return call.bundle ? call.bundle->Places() : places; }
  };

  [[nodiscard]] Result<Next> TryToHold(std::span<const Source> pieces);
  // Empty if it is to be put.
  [[nodiscard]] Result<std::optional<Held>> CopyOf(std::span<const Source> pieces) const;
  [[nodiscard]] bool TryToBundle(std::span<const Source> pieces);
  void Append(Held held);
  void Count(std::uint64_t cost);
  void BeginSpell();
  // These three need the lock.
  [[nodiscard]] Status CheckTakesMore() const;
  [[nodiscard]] bool has_ended() const { return end_ || dropped_; }
  [[nodiscard]] Error WhyEnded() const;

  const Step step_;
  const Rank participant_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Schema> schema_;
  std::deque<Held> held_;
  std::shared_ptr<Bundle> open_;  // It is held, and the loop has not seen it yet.
  std::uint64_t serial_ = 0;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t unsent_bytes_ = 0;  // Of those, in this spell.
  std::uint64_t spell_ =
      0;  // Its first serial. The loop sees no joinable add before its spell ends.
  std::uint64_t bytes_since_put_ = 0;
  bool joins_ = false;
  std::optional<Error> end_;
  std::size_t seals_running_ = 0;
  bool dropped_ = false;
  bool sealed_ = false;
  bool seal_failed_ = false;
  bool announced_ = false;
  bool active_ = false;
};

// Whether a seal of the step that is not its draft's would leave something out.
[[nodiscard]] bool AwaitsDraft(const WriterState& writer, Step step);

}  // namespace sluice::client
