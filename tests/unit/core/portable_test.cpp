// What an export carries of a stream's record.
#include "core/streams/portable.h"

#include <gtest/gtest.h>

#include <functional>

namespace sluice::test {
namespace {

bool IsAmong(const void* field, const auto&... parts) {
  const std::less<const void*> precedes;
  return ((!precedes(field, &parts) && precedes(field, &parts + 1)) || ...);
}

// Before a field joins these, see that OpenRecord checks it, and that it holds no index or era.
bool IsKnownToTravel(const core::Stream& stream, const void* field) {
  const auto& [era, attempt, attempt_at_era, rewinds, may_lack_later, unvouched_in] = stream.epochs;
  const core::EndedSteps& ended = stream.history;
  const core::Beginning& beginning = stream.beginning;
  const core::StreamNews& news = stream.news;
  const core::Subscriptions& subscribed = stream.subscriptions;
  return IsAmong(field, attempt, rewinds, may_lack_later, unvouched_in) ||
         IsAmong(field, ended.freed, ended.given_up, ended.aborted, ended.known_from,
                 ended.freed_steps, ended.rewound_aborts) ||
         IsAmong(field, beginning.restored_to, beginning.unused_to, beginning.is_resumed) ||
         IsAmong(field, news.groups, news.leavers, news.dropped_groups_reached,
                 news.groups_lost_in) ||
         IsAmong(field, subscribed.groups, subscribed.left, subscribed.others_left_at,
                 subscribed.sizes, subscribed.waiting, subscribed.arrays_had) ||
         IsAmong(field, stream.readers.retired, stream.readers.scripts, stream.claims,
                 stream.give_ups.newest, stream.give_ups.older) ||
         IsAmong(field, stream.newest, stream.ending, stream.loss, stream.gaps, stream.ancestors,
                 stream.parting_note, stream.lasting_note, stream.fixed);
}

TEST(PortableRecord, EachFieldTravelsOrIsLeftOut) {
  const core::Stream stream;
  codec::Tags<core::Stream>::Visit(stream, [&](auto tag, const auto& field) {
    EXPECT_NE(IsKnownToTravel(stream, &field), core::IsLeftOut(stream, &field))
        << "list field " << tag << " either here, or as left out in core/streams/portable.cpp";
  });
}

TEST(PortableRecord, HasAClaimsFolderButNotItsProcess) {
  core::Stream stream;
  stream.claims["archive"] = {7, "/out", true, 11, 12, 13, 14};
  const core::Stream record = core::OpenRecord(core::PortableRecord(stream)).value();
  EXPECT_EQ(record.claims.at("archive"),
            (core::GroupClaim{.folder = 7, .path = "/out", .binds = true, .beat = 1}));
}

TEST(PortableRecord, CannotHaveLeaptPastItsAttempt) {
  core::Stream stream;
  stream.epochs = {.attempt = 5, .rewinds = {{.leapt = 5}}};
  EXPECT_FALSE(core::OpenRecord(core::PortableRecord(stream)));
  ++stream.epochs.attempt;
  EXPECT_TRUE(core::OpenRecord(core::PortableRecord(stream)));
}

}  // namespace
}  // namespace sluice::test
