#include <gtest/gtest.h>

#include "regions/region_set.h"

namespace patchcensus {
namespace {

Disc disc_with(double turn) {
  return {.centre = {3, 4}, .radius_m = 5, .box = {1, 2, 6, 7}, .turn = turn};
}

TEST(DiscBytes, ADiscIsReadAsItWasWritten) {
  for (const double turn : {0.0, 43'200.0, 1'000.5}) {
    Writer out;
    write_disc(out, disc_with(turn));
    const std::string bytes = out.take();
    Reader in(bytes);
    EXPECT_EQ(read_disc(in), disc_with(turn));
    EXPECT_TRUE(in.finished());
  }
}

TEST(DiscBytes, AWholeTurnIsReadAsEarlierReleasesStoredIt) {
  Writer out;
  out.number(1);
  for (const double each : {3.0, 4.0, 5.0}) out.fixed(each);
  for (const int64_t each : {1, 2, 6, 7, 43'200}) out.signed_number(each);
  const std::string bytes = out.take();
  Reader in(bytes);
  EXPECT_EQ(read_disc(in), disc_with(43'200));
  EXPECT_TRUE(in.finished());
}

}  // namespace
}  // namespace patchcensus
