#include <vector>

#include "c_api_test.h"

namespace sluice::test {
namespace {

using OwnedDraft = Owned<sluice_draft, sluice_draft_free>;

sluice_code AddByte(const sluice_draft* draft, std::uint64_t at) {
  const std::uint64_t one = 1;
  const auto value = static_cast<std::uint8_t>(at);
  const sluice_source source{"t", SLUICE_UINT8, 1, &at, &one, &value};
  return sluice_draft_add(draft, &source, 1, kWait);
}

TEST_F(CApiTest, ADraftIsWrittenByteByByte) {
  Begin();
  std::vector<std::uint8_t> values(200);
  DeclareBytes("t", values.size());
  OwnedDraft draft;
  Must(sluice_begin(writer_, 0, layout_, draft.Out()));
  for (std::uint64_t at = 0; at < values.size(); ++at) Must(AddByte(draft, at));
  Must(sluice_draft_seal(draft, kWait));
  OpenNext();
  Must(GetBytes("t", values));
  for (std::uint64_t at = 0; at < values.size(); ++at) EXPECT_EQ(values[at], at);
}

TEST_F(CApiTest, NoSealPassesAnAddThatCouldNotBeRead) {
  Begin();
  DeclareBytes("t", 2);
  OwnedDraft draft;
  Must(sluice_begin(writer_, 0, layout_, draft.Out()));
  Must(AddByte(draft, 0));
  EXPECT_TRUE(Returns(sluice_draft_add(draft, nullptr, 1, kWait), SLUICE_INVALID_ARGUMENT));
  EXPECT_TRUE(Returns(sluice_draft_seal(draft, kWait), SLUICE_INVALID_ARGUMENT, "wrong argument"));
}

TEST_F(CApiTest, AnEditedDeclarationIsNotTakenForItsEarlierSelf) {
  Begin();
  const std::vector<std::uint8_t> values(3);
  DeclareBytes("t", 2);
  Must(PutBytes(0, "t", std::span(values).first(2)));
  DeclareBytes("t", 3);
  Must(PutBytes(1, "t", values));
}

}  // namespace
}  // namespace sluice::test
