#include <gmock/gmock.h>

#include "store/flash/segment.h"
#include "unit/store/fragments.h"

namespace sluice::store {
namespace {

Bytes RecordOf(const RecordHeader& header) {
  Bytes record(StoredBytes(header.length));
  WriteHeader(header, record);
  std::ranges::copy(BodyOf(header.id, header.length), record.begin() + kRecordHeaderBytes);
  return record;
}

Bytes SegmentOf(const std::vector<Bytes>& fragments) {
  Bytes buffer(kMaxSegmentBytes);
  SegmentBuilder builder(buffer, kOwner);
  for (std::uint32_t index = 0; index < fragments.size(); ++index) {
    const auto length = static_cast<std::uint32_t>(fragments[index].size());
    std::ranges::copy(WithChecksums(fragments[index]), builder.NextBody(length).begin());
    EXPECT_TRUE(builder.Add(Id(1, index), length));
  }
  buffer.resize(builder.Finish().size());
  return buffer;
}

TEST(RecordTest, HasTheDocumentedLayout) {
  const Bytes record = RecordOf({0x11, {Generation{0x22}, PutId{0x33}, 0x44}, 0x55, true});
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(ByteView(record).first(40), "")),
            "534c4352"
            "0100"
            "0100"
            "1100000000000000"
            "2200000000000000"
            "3300000000000000"
            "44000000"
            "55000000");
}

TEST(RecordTest, EveryFlippedByteAndEveryTruncationIsNoticed) {
  const RecordHeader header{kOwner, Id(1), 5000};
  Bytes record = RecordOf(header);
  EXPECT_EQ(ParseRecord(record), header);
  for (std::size_t at = 0; at < kRecordHeaderBytes + BodyBytes(header.length); ++at) {
    record[at] ^= std::byte{4};
    ASSERT_FALSE(ParseRecord(record)) << at;
    record[at] ^= std::byte{4};
    ASSERT_FALSE(ParseRecord(ByteView(record).first(at))) << at;
  }
}

TEST(RecordTest, ASoundHeaderWithAnImpossibleLengthIsRefused) {
  Bytes header(kRecordHeaderBytes);
  for (const std::uint32_t length : {0U, kMaxFragmentBytes + 1, 0xFFFF'FFFFU}) {
    WriteHeader({kOwner, Id(1), length}, header);
    EXPECT_FALSE(ParseHeader(header));
  }
}

TEST(SegmentTest, ABadHeaderCostsOnlyItsOwnRecord) {
  Bytes file = SegmentOf({DataOf(Id(1), 1000), DataOf(Id(2), 9000), DataOf(Id(3), 8)});
  file[ParseSegment(file, kOwner)->at(1).offset] ^= std::byte{1};
  EXPECT_THAT(ParseSegment(file, kOwner).value(),
              testing::ElementsAre(testing::Field(&SegmentRecord::id, Id(1, 0)),
                                   testing::Field(&SegmentRecord::id, Id(1, 2))));
}

TEST(SegmentTest, PayloadCannotPoseAsARecord) {
  Bytes payload(kArenaGranuleBytes - kRecordHeaderBytes);
  std::ranges::copy(RecordOf({kOwner, Id(5), 100}), std::back_inserter(payload));
  Bytes file = SegmentOf({payload});
  file[ParseSegment(file, kOwner)->at(0).offset] ^= std::byte{1};
  EXPECT_TRUE(ParseSegment(file, kOwner)->empty());
}

TEST(SegmentTest, ATornOrScribbledFileYieldsOnlyWhatWasWritten) {
  const std::vector<Bytes> fragments(20, DataOf(Id(1), 700));
  const Bytes whole = SegmentOf(fragments);
  EXPECT_EQ(ParseSegment(whole, kOwner)->size(), fragments.size());
  EXPECT_TRUE(ParseSegment(whole, kOwner + 1)->empty());
  sim::Rng rng(1);
  for (int round = 0; round < 2000; ++round) {
    Bytes file = whole;
    for (int flip = 0; flip < 30; ++flip) rng.Pick(file) = static_cast<std::byte>(rng.Next());
    file.resize(rng.Below(file.size() + 1));
    const std::vector<SegmentRecord> records = ParseSegment(file, kOwner).value();
    for (const SegmentRecord& record : records) {
      ASSERT_TRUE(std::ranges::equal(
          ByteView(file).subspan(record.offset + kRecordHeaderBytes, record.length),
          fragments.at(record.id.index)));
    }
  }
}

TEST(SegmentTest, NamesParseOnlyInTheirExactForm) {
  const auto name = SegmentName::Parse(SegmentName{12, Generation{34}}.ToString());
  EXPECT_EQ(name->number, 12);
  EXPECT_EQ(name->newest, Generation{34});
  EXPECT_EQ(name->ToString(), "segment-12-34");
  EXPECT_EQ(SegmentName::Parse("segment-12-34-00000000000000ab")->mark, 0xab);
  for (const char* other :
       {"segment-1-2-ab", "segment-1-2-0000000000000000", "", "segment-", "segment-1",
        "segment-0-1", "segment-01-1", "segment-1-2.part", "segment-99999999999-1"}) {
    EXPECT_FALSE(SegmentName::Parse(other)) << other;
  }
}

}  // namespace
}  // namespace sluice::store
