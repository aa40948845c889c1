#include "ledger/records.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace patchcensus {
namespace {

template <class Record>
bool opens_in_earlier_releases(const Record& record) {
  const std::string sealed = encode_record(record);
  EXPECT_EQ(encode_record(decode_record<Record>({"key", sealed}).value().record), sealed);
  return unseal("PCrec002", sealed).has_value();
}

TEST(Records, AReleaseThatWouldIgnoreALimitCannotReadTheRecord) {
  EXPECT_TRUE(opens_in_earlier_releases(TokenRecord{.role = Role::admin}));
  EXPECT_TRUE(opens_in_earlier_releases(RegionSetRecord{}));
  EXPECT_FALSE(opens_in_earlier_releases(TokenRecord{.role = Role::query}));
  EXPECT_FALSE(opens_in_earlier_releases(TokenRecord{.limits = {.queries_per_second = 1}}));
  EXPECT_FALSE(opens_in_earlier_releases(TokenRecord{.expires_ms = 1}));
  EXPECT_FALSE(opens_in_earlier_releases(JobRecord{.is_private = true}));
  EXPECT_FALSE(opens_in_earlier_releases(RegionSetRecord{.is_private = true}));
  EXPECT_FALSE(opens_in_earlier_releases(TrashRecord{.region_set = {.is_private = true}}));
}

}  // namespace
}  // namespace patchcensus
