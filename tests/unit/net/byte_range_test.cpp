#include "net/byte_range.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

TEST(ByteRange, IsCutToTheFile) {
  EXPECT_EQ(parse_range("bytes=0-0", 100), (ByteRange{0, 1}));
  EXPECT_EQ(parse_range("bytes=10-99", 100), (ByteRange{10, 100}));
  EXPECT_EQ(parse_range("bytes=10-18446744073709551615", 100), (ByteRange{10, 100}));
  EXPECT_EQ(parse_range("bytes=10-", 100), (ByteRange{10, 100}));
  EXPECT_EQ(parse_range("bytes=-8", 100), (ByteRange{92, 100}));
  EXPECT_EQ(parse_range("bytes=-800", 100), (ByteRange{0, 100}));
}

TEST(ByteRange, IsEmptyBeyondTheEnd) {
  for (const char* header : {"bytes=100-", "bytes=200-300", "bytes=-0"}) {
    EXPECT_EQ(parse_range(header, 100).value().size(), 0) << header;
  }
}

TEST(ByteRange, IsIgnoredUnlessItIsOneWellFormedRange) {
  for (const char* header : {"", "bytes=", "bytes=-", "bytes=5-4", "bytes=0-1,5-6", "rows=0-1",
                             "bytes=a-5", "bytes=--5", "bytes=1-2x"}) {
    EXPECT_FALSE(parse_range(header, 100)) << header;
  }
}

}  // namespace
}  // namespace patchcensus
