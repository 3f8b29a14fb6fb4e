// A writer's non-blocking puts that have failed. A seal would turn their pieces into holes, so it
// is refused until all their cells are saved, or their caller has seen that they never can be.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "client/pieces/pieces.h"

namespace sluice::client {

// The put has had no effect, and a repeat would have none.
[[nodiscard]] bool IsRefusalForGood(const Error& error);
// No seal can then leave a hole in it.
[[nodiscard]] bool IsStepOver(const Error& error);

class UnsavedPuts {
 public:
  // A non-blocking put shares this with the handle through which its caller takes the result.
  struct Notice {
    std::uint64_t first_put_after = UINT64_MAX;  // Its caller saw that it was refused for good.
    std::atomic<int> waiters = 0;
    std::atomic<bool> polled = false;  // Since the loop last looked.
    std::shared_ptr<Notice> of_bundle{};
    // Its caller may see the draft's refusal instead, after which a later draft may seal.
    std::shared_ptr<Notice> of_draft{};
  };

  // Lasts as long as a put does. Unless it is told that the put was saved, that has failed.
  class Call {
   public:
    // `notice` is null for a blocking put.
    Call(UnsavedPuts& unsaved, Step step, const std::vector<Source>& pieces,
         std::shared_ptr<const Notice> notice);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

    // Once the writer's earlier puts of the step have ended.
    [[nodiscard]] Status Begin(const std::vector<Source>& pieces, bool seals, Rank participant);
    void End(const Status& outcome);
    [[nodiscard]] std::uint64_t serial() const { return serial_; }

   private:
    UnsavedPuts& unsaved_;
    Step step_;
    std::uint64_t serial_;
    std::shared_ptr<const Notice> notice_;
    Bytes places_;  // Encoded, since few puts will need them.
  };

  // These are for puts that have no Call. The places of several may be joined.
  [[nodiscard]] static Bytes PlacesOf(const std::vector<Source>& pieces);
  void NoteSaved(Step step, ByteView places);
  // With `is_of_many`, each piece was a put of its own.
  void NoteFailed(Step step, ByteView places, bool is_of_many, std::shared_ptr<Notice> of_draft);

  [[nodiscard]] bool HasFailures(Step step) const { return failures_.contains(step); }
  // The put's caller has been given its error.
  void NoteSeen(Notice& notice, const Error& error) const;

 private:
  // By array, and by any index list and its axis. Nothing is known of the step, so a box may be
  // wrong.
  using Places =
      std::map<std::pair<std::string, std::pair<Digest, std::uint32_t>>, std::vector<Box>>;
  struct Failure {
    Places places;
    std::shared_ptr<const Notice> notice;
    bool is_of_many = false;
  };

  [[nodiscard]] static Places Decoded(ByteView encoded);
  [[nodiscard]] static Places Without(const Places& places, const Places& saved);
  void Forget(Step step, const Places& saved);
  // For a put that has failed too. Other boxes than a failure's own may be at fault themselves.
  void ForgetRepeated(Step step, const Places& places);

  std::multimap<Step, Failure> failures_;
  std::uint64_t puts_ = 0;
};

}  // namespace sluice::client
